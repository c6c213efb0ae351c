//! Logs the fixes of `baton fsck --repair`, after recalling what they touch like any change (I4).

use std::rc::Rc;

use baton_wire::{
    Ino, SessionId,
    recovery::{Fix, Mend},
    shard::Refusal,
};
use futures::channel::oneshot;

use super::{
    Leader,
    tokens::{Keeps, Sender},
};
use crate::state::{
    Command,
    fixes::{self, Mending},
};

impl Leader {
    pub async fn mend(self: Rc<Self>, Mend(fix): Mend) -> Result<Option<Ino>, Refusal> {
        // A handler may be dropped, but the tokens must stay pinned until the entry is applied.
        let ((done, outcome), logging) = (oneshot::channel(), self.clone().log_fix(fix.clone()));
        self.spawn(async move { done.send(logging.await) });
        outcome.await.map_err(|_| self.deposed())??;
        Ok(match fix {
            Fix::MakeShelter { name } => self.records().shelter(&name),
            _ => None,
        })
    }

    async fn log_fix(self: Rc<Self>, fix: Fix) -> Result<(), Refusal> {
        // Incarnations count from 1, so this is nobody's session.
        let sender =
            Sender { session: SessionId::default(), keeps: Keeps::Nothing, searches: None };
        let mut pins = self.pins();
        loop {
            self.check()?;
            let mut draft = self.rehearsal();
            if fixes::run(&mut draft, &fix).is_err() {
                return Ok(());
            }
            if self.clear(sender, &draft.footprint, &mut pins).await.is_empty() {
                let mending =
                    Mending { fix, now: self.host().wall_clock(), cleared: draft.footprint };
                return self.propose(Command::Mend(Box::new(mending))).await.map(drop);
            }
        }
    }
}
