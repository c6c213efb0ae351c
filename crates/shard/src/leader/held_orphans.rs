//! Counts the bytes of unlinked files under their quotas, for as long as some mount has them open.
//!
//! The logged counts leave orphans out, so that deleting makes room at once. A leader learns that one is
//! open from a write or a census, and asks the holders again before the council refuses anything.
//! None of this is logged, since a new leader takes a census of all orphans.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_host::{Set, race};
use baton_wire::{
    Ino, NodeId, ProjectId,
    quota::{Amount, Orphans, Poll},
    shard::Refusal,
    token::StillOpen,
};
use futures::future::join_all;

use super::Leader;
use crate::state::inode::Inode;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A mount that takes longer is believed to hold its files still.
const HOLDER_PATIENCE: Duration = Duration::from_secs(2);
const ASKED_MAX: usize = 4096;

#[derive(Default)]
pub struct HeldOrphans {
    files: BTreeMap<Ino, Held>,
    bytes: BTreeMap<ProjectId, u64>,
    /// The holders have been asked since this was heard of.
    checked_for: Poll,
}

struct Held {
    holders: Vec<NodeId>,
    project: ProjectId,
    bytes: u64,
}

impl HeldOrphans {
    pub fn used_by(&self, project: ProjectId) -> Amount {
        Amount { bytes: self.bytes.get(&project).copied().unwrap_or(0), files: 0 }
    }

    pub fn projects(&self) -> impl Iterator<Item = ProjectId> {
        self.bytes.keys().copied()
    }

    pub fn summary(&self) -> Orphans {
        Orphans { projects: self.projects().collect(), checked_for: self.checked_for }
    }

    fn take(&mut self, ino: Ino) -> Option<Held> {
        let held = self.files.remove(&ino)?;
        let left = self.bytes.remove(&held.project).unwrap_or(0) - held.bytes;
        self.bytes.extend((left > 0).then_some((held.project, left)));
        Some(held)
    }

    fn put(&mut self, ino: Ino, held: Held) {
        if held.bytes > 0 && !held.holders.is_empty() {
            *self.bytes.entry(held.project).or_default() += held.bytes;
            self.files.insert(ino, held);
        }
    }
}

impl Leader {
    /// The node has the file open. If that is an orphan, it is counted as it is now.
    pub(super) fn note_holder(&self, ino: Ino, node: NodeId) {
        if !self.has_quotas() {
            return;
        }
        let inode = self.records().inode(ino);
        let Some(inode) = inode.filter(|it| it.attr.nlink == 0 && it.project != ProjectId::NONE)
        else {
            return;
        };
        let mut orphans = self.quotas.held_orphans.borrow_mut();
        let mut holders = orphans.take(ino).map_or_else(Vec::new, |it| it.holders);
        if !holders.contains(&node) {
            holders.push(node);
        }
        orphans.put(ino, Held { holders, project: inode.project, bytes: inode.attr.allocated });
        self.quotas.report_soon();
    }

    /// The bytes of an orphan that no count has yet.
    pub(super) fn uncounted(&self, Inode { attr, .. }: &Inode) -> u64 {
        let counted =
            self.quotas.held_orphans.borrow().files.get(&attr.ino).map_or(0, |it| it.bytes);
        if attr.nlink == 0 { attr.allocated.saturating_sub(counted) } else { 0 }
    }

    pub(super) async fn follow_held_orphans(self: Rc<Self>) -> Result<(), Refusal> {
        let (quotas, orphans) = (&self.quotas, &self.quotas.held_orphans);
        loop {
            quotas.recharged.until(|| !orphans.borrow().files.is_empty()).await;
            let is_polled = || quotas.poll.get() > orphans.borrow().checked_for;
            race(quotas.recharged.until(is_polled), self.host().sleep(ASK_EVERY)).await;
            let poll = quotas.poll.get();
            self.release_closed_orphans().await;
            orphans.borrow_mut().checked_for = poll;
            quotas.report_soon();
        }
    }

    async fn release_closed_orphans(&self) {
        let (orphans, mut by_holder) = (&self.quotas.held_orphans, BTreeMap::<_, Vec<_>>::new());
        for (ino, held) in &orphans.borrow().files {
            held.holders.iter().for_each(|it| by_holder.entry(*it).or_default().push(*ino));
        }
        let release = async |holder: NodeId, inos: &[Ino]| {
            let open = Set::from_iter(self.still_open(holder, inos).await);
            let mut orphans = orphans.borrow_mut();
            for &ino in inos.iter().filter(|ino| !open.contains(*ino)) {
                if let Some(mut held) = orphans.take(ino) {
                    held.holders.retain(|it| *it != holder);
                    orphans.put(ino, held);
                }
            }
        };
        let batches = by_holder
            .iter()
            .flat_map(|(holder, inos)| inos.chunks(ASKED_MAX).map(|inos| release(*holder, inos)));
        join_all(batches).await;
    }

    async fn still_open(&self, node: NodeId, inos: &[Ino]) -> Vec<Ino> {
        let has_ended = self
            .map
            .get()
            .sessions
            .get(&node)
            .is_none_or(|it| it.incarnation <= it.expired_through);
        if has_ended {
            return Vec::new();
        }
        let ask = StillOpen { inos: inos.to_vec() };
        // Only a second attempt goes round a link that has just been cut.
        let attempts = async {
            match self.routes.call_within(node, &ask, HOLDER_PATIENCE / 4).await {
                None => self.routes.call_within(node, &ask, HOLDER_PATIENCE).await,
                answer => answer,
            }
        };
        let answer = self.host().timeout(HOLDER_PATIENCE, attempts).await;
        answer.ok().flatten().unwrap_or(ask.inos)
    }
}
