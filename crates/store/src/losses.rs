//! Finding out whether a write-off has cost any file its data.
//!
//! The members of a trio that is written off vouch for whatever they have, so only the files can tell what
//! is missing. The council reports a loss until one member has every chunk that they name.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_wire::{
    TrioId,
    council::{ReportNoLoss, Soundness},
    map::Loss,
};

use crate::Store;

const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// A loss may stand for weeks, and one chunk is enough to prove it. So the shards are asked about few at a time.
const REVIEWED_AT_ONCE: usize = 64;

impl Store {
    /// Keeps one task running for each suspected trio of which this store has all that its fellows have.
    pub async fn look_for_losses(self: Rc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let suspected = self.suspected_trios();
            tasks.retain(|key, _| suspected.contains(key));
            for (trio, epoch) in suspected {
                let rule_out = || self.clone().rule_out_loss(ReportNoLoss { trio, epoch });
                tasks.entry((trio, epoch)).or_insert_with(|| self.host().spawn_owned(rule_out()));
            }
            baton_host::race(self.map.changed().wait(), self.progress.changed.wait()).await;
        }
    }

    fn suspected_trios(&self) -> Vec<(TrioId, u64)> {
        let map = self.map.get();
        let suspected = map.trios.iter().filter(|(trio, info)| {
            info.loss == Loss::Suspected && self.is_complete(**trio) && self.has_compared(**trio)
        });
        suspected.map(|(trio, info)| (*trio, info.epoch)).collect()
    }

    /// The map that records the report ends the task.
    async fn rule_out_loss(self: Rc<Self>, report: ReportNoLoss) {
        let missing = self.find_missing(&self.inquire(report.trio)).await;
        for batch in missing.chunks(REVIEWED_AT_ONCE) {
            let mut batch = batch.to_vec();
            self.review_missing(report.trio, &mut batch).await;
            while !batch.is_empty() {
                self.host().sleep(REVIEW_EVERY).await;
                self.review_missing(report.trio, &mut batch).await;
            }
        }
        while !self.shelf.has_failed() {
            // Until then the others may lack what this store has, and its death would be a loss that nobody saw.
            if self.soundness(report.trio) == Soundness::Vouched {
                self.map.council().call(&report).await;
            }
            self.host().sleep(REVIEW_EVERY).await;
        }
    }
}
