//! Telling mounts of a new owner or place, which their kernels would use without asking.
//!
//! A recall is no help. It comes before the change, and only marks what the kernel has as old. So
//! after the change its author has the news pushed to every mount whose kernel may have the inode. A kernel
//! can keep one for hours without a word, so that is every mount, unless we know all that were ever shown it.
//! We do for the last inodes that were made in this term, which are the ones most often renamed or given away.
//! A mount that meets such a directory between a notice and its move is given the notice before its answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::{Time, race};
use baton_wire::{
    Ino, NodeId, SessionId,
    council::IsOutOfTouch,
    fs::{Attr, Kind},
    map::ClusterMap,
    shard::{Detail, Refusal},
    timing::{HOLD, PUSH_LIMIT, WINDOW},
    token::{Lasting, Push},
};
use futures::{channel::oneshot, future::join_all};

use super::{Leader, recall::RETRY, revocations::SILENT_MAY_ANSWER_WITHIN};

/// How many meetings with a mount are remembered for directories, and how many for other inodes.
const MEETINGS_MAX: usize = 1 << 15;
/// All but the first go round a cut link, each by another relay. Together they outlast a window.
const SILENT_ATTEMPTS: usize = 4;
/// The longest that new owners wait for the batch before theirs, which one slow mount can hold up.
const GATHER_MAX: Duration = Duration::from_millis(10);

/// Each mount that has been shown an inode whose number comes from a later entry than `known_above`.
#[derive(Default)]
struct Meetings {
    met: BTreeSet<(Ino, NodeId)>,
    known_above: Option<u64>,
}

impl Meetings {
    fn knows_all_of(&self, ino: Ino) -> bool {
        self.known_above.is_some_and(|index| ino.index() > index)
    }

    /// True if that is news.
    fn add(&mut self, ino: Ino, node: NodeId) -> bool {
        let is_new = self.knows_all_of(ino) && self.met.insert((ino, node));
        if self.met.len() > MEETINGS_MAX {
            self.known_above = self.met.pop_first().map(|(oldest, _)| oldest.index());
        }
        is_new
    }

    /// All who have met the inode, if they are known.
    fn of(&self, ino: Ino) -> Option<impl Iterator<Item = NodeId>> {
        let met = self.met.range((ino, NodeId(0))..=(ino, NodeId(!0)));
        self.knows_all_of(ino).then(|| met.map(|(_, node)| *node))
    }

    fn may_have(&self, ino: Ino, node: NodeId) -> bool {
        !self.knows_all_of(ino) || self.met.contains(&(ino, node))
    }
}

#[derive(Default)]
pub struct Acquaintances {
    dirs: Meetings,
    /// Kept apart, since they are so many that they would push the directories out.
    others: Meetings,
    /// The inodes whose new owners go out in the next batch, with the mounts that gave them away.
    gathered: BTreeSet<(Ino, NodeId)>,
    next_batch: u64,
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
    pub fn forget(&mut self, map: &ClusterMap) {
        self.mute.retain(|node| !map.has_forgotten(*node));
    }

    fn meetings(&self, kind: Kind) -> &Meetings {
        if kind == Kind::Dir { &self.dirs } else { &self.others }
    }

    fn add(&mut self, &Attr { ino, kind, .. }: &Attr, node: NodeId) {
        if kind != Kind::Dir {
            self.others.add(ino, node);
        } else if self.dirs.add(ino, node) {
            let notices = self.notices.iter_mut().filter(|it| it.ino == ino);
            notices.for_each(|it| it.owed_to.extend([node]));
        }
    }

    fn note_push(&mut self, ino: Ino, what: &Lasting, now: Time) {
        self.notices.retain(|it| it.until > now && *what != Lasting::Settled { notice: it.number });
        if let Lasting::Moving { notice: number, to } = *what
            && self.dirs.knows_all_of(ino)
            && self.notices.iter().all(|it| it.number != number)
        {
            let (until, owed_to) = (now + PUSH_LIMIT, BTreeSet::new());
            self.notices.push(Notice { ino, number, to, until, owed_to });
        }
    }
}

impl Leader {
    /// Call it once the entries of earlier terms have been applied.
    pub(super) fn start_acquaintances(&self) {
        let (mut known, applied) = (self.acquaintances.borrow_mut(), Some(self.group.applied()));
        (known.dirs.known_above, known.others.known_above) = (applied, applied);
    }

    /// The session is shown this inode, or has made it.
    pub(super) fn acquaint(&self, attr: &Attr, session: SessionId) {
        self.acquaintances.borrow_mut().add(attr, session.node);
    }

    /// Whether it is certain that no other mount has ever been shown the inode.
    pub(super) fn is_private(&self, attr: &Attr, session: SessionId) -> bool {
        let known = self.acquaintances.borrow();
        let met = known.meetings(attr.kind).of(attr.ino);
        met.is_some_and(|mut nodes| nodes.all(|node| node == session.node))
    }

    /// The directory, number and destination of a notice that the mount has yet to be given.
    pub(super) fn owed_notice(&self, node: NodeId) -> Option<(Ino, u64, Ino)> {
        let known = self.acquaintances.borrow();
        let is_owed = |it: &&Notice| it.owed_to.contains(&node) && it.until > self.host().now();
        known.notices.iter().find(is_owed).map(|it| (it.ino, it.number, it.to))
    }

    /// Wait for this before giving the mount an answer that may show directories.
    pub(super) async fn give_owed_notices(self: &Rc<Self>, node: NodeId) {
        while let Some((ino, notice, to)) = self.owed_notice(node) {
            let push = Push(vec![(ino, Lasting::Moving { notice, to })]);
            let given = Box::pin(self.push_to(node, push));
            let _ = self.host().timeout(PUSH_LIMIT, given).await;
            let mut known = self.acquaintances.borrow_mut();
            if let Some(it) = known.notices.iter_mut().find(|it| it.number == notice) {
                it.owed_to.remove(&node);
            } else {
                // Its settlement may have arrived first.
                let (leader, push) = (self.clone(), Push(vec![(ino, Lasting::Settled { notice })]));
                self.spawn(async move { leader.push_to(node, push).await });
            }
        }
    }

    pub(super) async fn push(
        self: &Rc<Self>,
        asker: SessionId,
        ino: Ino,
        what: Lasting,
    ) -> Result<Detail, Refusal> {
        let leader = self.clone();
        if what == Lasting::Owner {
            // It joins no batch that is under way, since that may have reached a mount before the change.
            self.acquaintances.borrow_mut().gathered.insert((ino, asker.node));
            let batch = self.acquaintances.borrow().next_batch;
            self.owner_pushes.join_or_start(self, batch, leader.push_owners(batch)).await?;
        } else {
            let key = (asker, ino, what.clone());
            let work = async move {
                leader.acquaintances.borrow_mut().note_push(ino, &what, leader.host().now());
                leader.push_to_all([(ino, asker.node)].into(), what).await;
                Ok(())
            };
            self.pushes.join_or_start(self, key, work).await?;
        }
        Ok(Detail::Done)
    }

    async fn push_owners(self: Rc<Self>, batch: u64) -> Result<(), Refusal> {
        let earlier = self.owner_pushes.landed(batch.wrapping_sub(1));
        let _either_way = self.host().timeout(GATHER_MAX, earlier).await;
        self.acquaintances.borrow_mut().next_batch += 1;
        let changes = std::mem::take(&mut self.acquaintances.borrow_mut().gathered);
        self.push_to_all(changes, Lasting::Owner).await;
        Ok(())
    }

    /// Sends each mount one message, of those inodes that it may have and did not change itself.
    async fn push_to_all(self: &Rc<Self>, changes: BTreeSet<(Ino, NodeId)>, what: Lasting) {
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for (ino, author) in changes {
            for node in self.audience(ino, &what).into_iter().filter(|node| *node != author) {
                news.entry(node).or_default().push((ino, what.clone()));
            }
        }
        let start = |(node, list)| {
            let (leader, (done, is_done)) = (self.clone(), oneshot::channel());
            // It goes on for a mount that is no longer waited for.
            self.spawn(async move {
                leader.push_to(node, Push(list)).await;
                done.send(())
            });
            race(is_done, self.until_unresponsive(node))
        };
        join_all(news.into_iter().map(start)).await;
    }

    fn audience(&self, ino: Ino, what: &Lasting) -> Vec<NodeId> {
        let openers = matches!(what, Lasting::Renamed(_)).then(|| self.openers(ino)).flatten();
        let (known, map) = (self.acquaintances.borrow(), self.map.get());
        // The notice of a directory that has gone must still be settled.
        let met = known.meetings(self.records().inode(ino).map_or(Kind::Dir, |it| it.attr.kind));
        let alive = map.sessions.iter().filter(|(_, it)| it.incarnation > it.expired_through);
        let cares = |node: &NodeId| openers.as_ref().is_none_or(|it| it.contains(node));
        alive
            .map(|(node, _)| *node)
            .filter(|node| met.may_have(ino, *node) && cares(node))
            .collect()
    }

    /// Ends once the mount answers nothing, and the council is sure that it is out of touch.
    async fn until_unresponsive(&self, node: NodeId) {
        let is_silent = || self.map.get().nodes.get(&node).is_none_or(|info| info.silent);
        if !self.acquaintances.borrow().mute.contains(&node) {
            // The map may be slow to say so of a workstation.
            let _either_way = self.host().timeout(HOLD, self.map.changed().until(is_silent)).await;
        }
        let nothing = Push(vec![(Ino::default(), Lasting::Owner)]);
        let ask =
            || self.host().timeout(SILENT_MAY_ANSWER_WITHIN, self.routes.call(node, &nothing));
        while let Ok(Some(_)) = ask().await {
            self.host().sleep(HOLD).await;
        }
        while !self.map.council().call(&IsOutOfTouch(node)).await {
            self.host().sleep(RETRY).await;
        }
        self.acquaintances.borrow_mut().mute.insert(node);
    }

    /// A silent mount is not revoked: that would not make its kernel let go of these.
    async fn push_to(&self, node: NodeId, push: Push) {
        let is_of_owners = push.0.iter().all(|(_, what)| *what == Lasting::Owner);
        let began = self.host().now();
        let (mut silences, mut heard) = (0, began);
        // Attempts fail at once while a mount is reloading.
        while silences < SILENT_ATTEMPTS || self.host().now() - heard < WINDOW {
            let Some(is_done) = self.routes.call(node, &push).await else {
                silences += 1;
                self.host().sleep(RETRY).await;
                continue;
            };
            (silences, heard) = (0, self.host().now());
            self.acquaintances.borrow_mut().mute.remove(&node);
            if is_done || is_of_owners && self.host().now() - began >= PUSH_LIMIT {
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
        let mut known = Meetings { known_above: Some(1), ..Meetings::default() };
        let dir = |index| Ino::made_at(ShardId(3), index);
        (2..MEETINGS_MAX as u64 + 3).for_each(|index| assert!(known.add(dir(index), NodeId(0))));
        assert_eq!([1, 2, 3].map(|it| known.may_have(dir(it), NodeId(0))), [true; 3]);
        assert_eq!([1, 2, 3].map(|it| known.may_have(dir(it), NodeId(1))), [true, true, false]);
    }
}
