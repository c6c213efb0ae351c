//! Answers the renewals and reports that another seat has gathered, with no task or timer for any one of them.

use std::rc::Rc;

use baton_wire::{Address, Call, NodeId, Role, SessionId, council::Renew};

use super::{Answer, Leader};
use crate::messages::{Regular, Round, RoundAnswer, Verdict};

/// What is kept of a call until the read-index.
enum Heard {
    Renewal { session: SessionId, needs_window: bool },
    Report { node: NodeId, disk: u64 },
}

impl Leader {
    pub async fn answer_round(self: Rc<Self>, round: Round) -> Answer<RoundAnswer> {
        let arrived = self.host().now();
        let hear = |(node, call)| match call {
            Regular::Renew { renew, needs_window } => {
                let mount = Address { node, role: Role::Mount };
                self.council.state().map().lets_send(mount, Renew::METHOD).then_some(())?;
                self.hear_renewal(node, &renew, arrived).ok()?;
                Some(Heard::Renewal { session: renew.session, needs_window })
            }
            Regular::Report(report) => {
                let disk = report.stamp.disk;
                self.hear_report(node, *report).ok()?;
                Some(Heard::Report { node, disk })
            }
        };
        let heard = Vec::from_iter(round.calls.into_iter().map(hear));
        self.confirm().await?;
        let state = self.council.state();
        let decide = |heard| match heard {
            Heard::Renewal { session, needs_window } => {
                state.has_started(session).then_some(())?;
                let opens_window =
                    self.grant_renewal(session, arrived, needs_window, state.map())?;
                Some(Verdict::Renewed { opens_window })
            }
            Heard::Report { node, disk } => {
                let is_plain =
                    state.admits(node, disk).is_ok() && !state.map().council.has_member(node);
                let wants_trios = self.roster.borrow().trios(node).is_none();
                is_plain.then_some(Verdict::Briefed { wants_trios })
            }
        };
        Ok(RoundAnswer {
            verdicts: heard
                .into_iter()
                .map(|it| it.and_then(decide).unwrap_or(Verdict::Apart))
                .collect(),
            update: state.history.since(round.have),
            usage: self.usage.get(),
            spare: self.spare(),
        })
    }
}
