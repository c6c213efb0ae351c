//! Telling mounts of a new owner or place, which their kernels would use without asking.
//!
//! A recall is no help. It comes before the change, and only marks what the kernel has as old. So
//! after the change its author has the news pushed to every mount whose kernel may have the inode. A kernel
//! can keep one for hours without a word, so that is every mount, unless we know all that were ever shown it.
//! We do for the last directories that were made in this term, which are the ones most often renamed.
//! A mount that meets one of those between a notice and its move is given the notice before its answer.

use std::{collections::BTreeSet, future::pending, rc::Rc};

use baton_host::{Time, race};
use baton_wire::{
    Ino, NodeId, SessionId,
    fs::{Attr, Kind},
    shard::{Detail, Refusal},
    timing::PUSH_LIMIT,
    token::{Lasting, Push},
};
use futures::{channel::oneshot, future::join_all};

use super::{Leader, recall::SILENT_MAY_ANSWER_WITHIN};

/// How many meetings of a directory and a mount are remembered.
const MEETINGS_MAX: usize = 1 << 15;
/// All but the first go round a cut link, each by another relay. Together they outlast a window.
const SILENT_ATTEMPTS: usize = 4;

#[derive(Default)]
pub struct Acquaintances {
    /// Each mount that has been shown a directory whose number comes from a later entry than `known_above`.
    met: BTreeSet<(Ino, NodeId)>,
    known_above: Option<u64>,
    /// The mounts that left their last push unanswered. When many nodes fail, the council is slow to say so.
    mute: BTreeSet<NodeId>,
    notices: Vec<Notice>,
}

/// A notice that has not been settled, and that only some mounts were given.
struct Notice {
    ino: Ino,
    number: u64,
    to: Ino,
    until: Time,
    owed_to: BTreeSet<NodeId>,
}

impl Acquaintances {
    fn knows_all_of(&self, ino: Ino) -> bool {
        self.known_above.is_some_and(|index| ino.index() > index)
    }

    fn add(&mut self, ino: Ino, node: NodeId) {
        if !self.knows_all_of(ino) || !self.met.insert((ino, node)) {
            return;
        }
        self.notices.iter_mut().filter(|it| it.ino == ino).for_each(|it| it.owed_to.extend([node]));
        if self.met.len() > MEETINGS_MAX {
            self.known_above = self.met.pop_first().map(|(oldest, _)| oldest.index());
        }
    }

    fn note_push(&mut self, ino: Ino, what: Lasting, now: Time) {
        self.notices.retain(|it| it.until > now && what != Lasting::Settled { notice: it.number });
        if let Lasting::Moving { notice: number, to } = what
            && self.knows_all_of(ino)
            && self.notices.iter().all(|it| it.number != number)
        {
            let (until, owed_to) = (now + PUSH_LIMIT, BTreeSet::new());
            self.notices.push(Notice { ino, number, to, until, owed_to });
        }
    }

    fn may_have(&self, ino: Ino, node: NodeId) -> bool {
        !self.knows_all_of(ino) || self.met.contains(&(ino, node))
    }
}

impl Leader {
    /// Call it once the entries of earlier terms have been applied.
    pub(super) fn start_acquaintances(&self) {
        self.acquaintances.borrow_mut().known_above = Some(self.group.applied());
    }

    /// The session is shown this inode, or has made it.
    pub(super) fn acquaint(&self, attr: &Attr, session: SessionId) {
        if attr.kind == Kind::Dir {
            self.acquaintances.borrow_mut().add(attr.ino, session.node);
        }
    }

    /// Wait for this before giving the mount an answer that may show directories.
    pub(super) async fn give_owed_notices(self: &Rc<Self>, node: NodeId) {
        let next = || {
            let known = self.acquaintances.borrow();
            let is_owed = |it: &&Notice| it.owed_to.contains(&node) && it.until > self.host().now();
            known.notices.iter().find(is_owed).map(|it| (it.ino, it.number, it.to))
        };
        while let Some((ino, notice, to)) = next() {
            let given = Box::pin(self.push_to(node, ino, Lasting::Moving { notice, to }));
            let _ = self.host().timeout(PUSH_LIMIT, given).await;
            let mut known = self.acquaintances.borrow_mut();
            if let Some(it) = known.notices.iter_mut().find(|it| it.number == notice) {
                it.owed_to.remove(&node);
            } else {
                // Its settlement may have arrived first.
                let leader = self.clone();
                self.spawn(
                    async move { leader.push_to(node, ino, Lasting::Settled { notice }).await },
                );
            }
        }
    }

    pub(super) async fn push(
        self: &Rc<Self>,
        asker: SessionId,
        ino: Ino,
        what: Lasting,
    ) -> Result<Detail, Refusal> {
        let work = self.clone().push_to_all(asker, ino, what);
        match what {
            // Its author gives up in time, so an earlier push that is still under way may be of an earlier change.
            Lasting::Owner => work.await?,
            _ => self.pushes.join_or_start(self, (asker, ino, what), work).await?,
        }
        Ok(Detail::Done)
    }

    async fn push_to_all(
        self: Rc<Self>,
        asker: SessionId,
        ino: Ino,
        what: Lasting,
    ) -> Result<(), Refusal> {
        self.acquaintances.borrow_mut().note_push(ino, what, self.host().now());
        let start = |node| {
            let (leader, (done, is_done)) = (self.clone(), oneshot::channel());
            // It goes on for a mount that is no longer waited for.
            self.spawn(async move {
                leader.push_to(node, ino, what).await;
                done.send(())
            });
            race(is_done, self.until_unresponsive(node))
        };
        join_all(self.audience(ino, what).into_iter().filter(|it| *it != asker.node).map(start))
            .await;
        Ok(())
    }

    fn audience(&self, ino: Ino, what: Lasting) -> Vec<NodeId> {
        let (known, map) = (self.acquaintances.borrow(), self.map.get());
        let alive = map.sessions.iter().filter(|(_, it)| it.incarnation > it.expired_through);
        let nodes = alive.map(|(node, _)| *node);
        nodes.filter(|node| what == Lasting::Owner || known.may_have(ino, *node)).collect()
    }

    /// Ends once a node counts as silent, unless its mount answers: only its disk may be of no use.
    async fn until_unresponsive(&self, node: NodeId) {
        let is_silent = || self.map.get().nodes.get(&node).is_none_or(|info| info.silent);
        if !self.acquaintances.borrow().mute.contains(&node) {
            self.map.changed().until(is_silent).await;
        }
        let nothing = Push(vec![(Ino::default(), Lasting::Owner)]);
        let asked = self.host().timeout(SILENT_MAY_ANSWER_WITHIN, self.routes.call(node, &nothing));
        if let Ok(Some(_)) = asked.await {
            pending().await
        }
    }

    /// A silent mount is not revoked: that would not make its kernel let go of these.
    async fn push_to(&self, node: NodeId, ino: Ino, what: Lasting) {
        let (push, began) = (Push(vec![(ino, what)]), self.host().now());
        let mut silences = 0;
        while silences < SILENT_ATTEMPTS {
            let Some(is_done) = self.routes.call(node, &push).await else {
                silences += 1;
                continue;
            };
            silences = 0;
            self.acquaintances.borrow_mut().mute.remove(&node);
            if is_done || what == Lasting::Owner && self.host().now() - began >= PUSH_LIMIT {
                return;
            }
        }
        self.acquaintances.borrow_mut().mute.insert(node);
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::ShardId;

    use super::*;

    #[test]
    fn any_mount_may_have_a_directory_whose_acquaintances_were_forgotten() {
        let mut known = Acquaintances { known_above: Some(1), ..Acquaintances::default() };
        let dir = |index| Ino::made_at(ShardId(3), index);
        (2..MEETINGS_MAX as u64 + 3).for_each(|index| known.add(dir(index), NodeId(0)));
        assert_eq!([1, 2, 3].map(|it| known.may_have(dir(it), NodeId(0))), [true; 3]);
        assert_eq!([1, 2, 3].map(|it| known.may_have(dir(it), NodeId(1))), [true, true, false]);
    }
}
