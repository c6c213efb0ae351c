//! Keeps the shard's bar on [access control lists](baton_wire::acl) in step with the map, and looks for lists.

use std::{rc::Rc, time::Duration};

use baton_host::{Gate, race};
use baton_wire::{
    Errno,
    acl::{self, Acls, ReportAcls, Stage, WantAcls},
    shard::Refusal,
};

use super::Leader;
use crate::state::{
    Command,
    acl::{Bar, Search},
    change::{self, Order},
};

/// How often a tree that has had lists is searched again. It also keeps the stage from flapping.
const SEARCH_EVERY: Duration = Duration::from_secs(600);
/// The rest between two steps of a search.
const SEARCH_REST: Duration = Duration::from_millis(2);
/// The council's leader does not log a report, and may be new.
const REPORT_AGAIN_AFTER: Duration = Duration::from_secs(3);

pub struct AclWork {
    /// Each change that sets a list holds a copy, so that no bar is logged just ahead of it.
    setters: Rc<()>,
    logging: Gate,
}

impl Default for AclWork {
    fn default() -> Self {
        Self { setters: Rc::default(), logging: Gate::new(1) }
    }
}

impl Leader {
    /// Lifts the bar if the council lets it, and otherwise makes sure that it is logged. Apply then gives the
    /// outcome, so that a stray copy of a refused request cannot succeed. Keep the result until then.
    pub(super) async fn make_way_for_acl(&self, order: &Order) -> Result<Rc<()>, Refusal> {
        let setter = self.acls.setters.clone();
        while self.follow_acls().await?.is_up() {
            // One that fails anyway must not slow the whole tree.
            let rehearsed = change::run(&mut self.rehearsal(), order);
            if rehearsed.is_ok_and(|outcome| outcome.err() != Some(Errno::AGAIN)) {
                break;
            }
            let verdict = self.map.council().call(&WantAcls).await;
            if !verdict.is_allowed {
                break;
            }
            self.map.changed().until(|| self.map.get().version >= verdict.version).await;
        }
        Ok(setter)
    }

    /// Gives the bar that is logged afterwards. That may be of a later map than ours.
    async fn follow_acls(&self) -> Result<Bar, Refusal> {
        let _turn = self.acls.logging.enter(1).await;
        let (wanted, logged) = (Bar::of(&self.map.get()), self.records().acl_bar());
        if wanted > logged && (wanted.is_up() || logged.is_up()) {
            self.host().level().learn(self.map.get().level);
            self.propose(Command::BarAcls(wanted)).await?;
        }
        self.check().map(|()| self.records().acl_bar())
    }

    pub(super) async fn survey_acls(self: Rc<Self>) -> Result<(), Refusal> {
        self.map.changed().until(|| self.map.get().level >= acl::LEVEL).await;
        let mut search = Search::default();
        loop {
            let Acls { stage, epoch, .. } = self.map.get().acls;
            let is_over = || self.map.get().acls.epoch != epoch;
            if stage == Stage::Barring {
                while Rc::strong_count(&self.acls.setters) > 1 && !is_over() {
                    self.tick().await;
                }
                if !is_over() {
                    self.follow_acls().await?;
                }
            }
            let reporting = self.report_acls(stage, epoch, &mut search);
            race(self.map.changed().until(is_over), reporting).await;
        }
    }

    /// It never ends.
    async fn report_acls(&self, stage: Stage, epoch: u64, search: &mut Search) {
        let report = |has_any| ReportAcls { shard: self.shard, epoch, has_any };
        match stage {
            Stage::Present => loop {
                self.host().sleep(SEARCH_EVERY).await;
                self.map.council().call(&report(self.has_acls(search).await)).await;
            },
            Stage::Unknown | Stage::Barring => {
                let report = report(self.has_acls(search).await);
                loop {
                    self.map.council().call(&report).await;
                    self.host().sleep(REPORT_AGAIN_AFTER).await;
                }
            }
            Stage::Declared | Stage::Absent | Stage::Wanted => std::future::pending().await,
        }
    }

    async fn has_acls(&self, search: &mut Search) -> bool {
        search.begin();
        loop {
            match search.step(self.records()) {
                Some(has_any) => return has_any,
                None => self.host().sleep(SEARCH_REST).await,
            }
        }
    }
}
