//! Telling mounts of a new owner or place, which their kernels would use without asking.
//!
//! A recall is no help. It comes before the change, and only marks what the kernel has as old. So
//! after the change its author has the news pushed to every mount whose kernel may have the inode. A kernel
//! can keep one for hours without a word, so that is every mount, unless we know all that were ever shown it.
//! We do for the last inodes that were made in this term, which are the ones most often renamed or given away.
//! A mount that meets such a directory between a notice and its move is given the notice before its answer.

use std::{collections::BTreeSet, rc::Rc};

use baton_host::Time;
use baton_wire::{
    Ino, NodeId, SessionId,
    fs::{Attr, Kind},
    shard::{Detail, Refusal},
    timing::PUSH_LIMIT,
    token::Lasting,
};

use super::{Leader, outboxes::is_live};

/// How many meetings with a mount are remembered for directories, and how many for other inodes.
const MEETINGS_MAX: usize = 1 << 15;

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

    /// The notices that the mount has yet to be given.
    fn owed_notices(&self, node: NodeId) -> Vec<(Ino, u64, Ino)> {
        let known = self.acquaintances.borrow();
        let is_owed = |it: &&Notice| it.owed_to.contains(&node) && it.until > self.host().now();
        known.notices.iter().filter(is_owed).map(|it| (it.ino, it.number, it.to)).collect()
    }

    pub(super) fn owes_notices(&self, node: NodeId) -> bool {
        !self.owed_notices(node).is_empty()
    }

    /// Wait for this before giving the mount an answer that may show directories.
    pub(super) async fn give_owed_notices(self: &Rc<Self>, node: NodeId) {
        while let owed @ [_, ..] = &self.owed_notices(node)[..] {
            let give = |&(ino, notice, to): &_| {
                self.post(node, [node], (ino, Lasting::Moving { notice, to }))
            };
            let given = futures::future::join_all(owed.iter().map(give));
            let _either_way = self.host().timeout(PUSH_LIMIT, given).await;
            let mut known = self.acquaintances.borrow_mut();
            for &(ino, notice, _) in owed {
                match known.notices.iter_mut().find(|it| it.number == notice) {
                    Some(it) => _ = it.owed_to.remove(&node),
                    // Its settlement may have arrived first.
                    None => drop(self.post(node, [node], (ino, Lasting::Settled { notice }))),
                }
            }
        }
    }

    pub(super) async fn push(
        self: &Rc<Self>,
        asker: SessionId,
        ino: Ino,
        what: Lasting,
    ) -> Result<Detail, Refusal> {
        // A push that is under way may have reached a mount before a later change. Other news has a number.
        let inode = (what == Lasting::Owner).then(|| self.records().inode(ino)).flatten();
        let (leader, key) =
            (self.clone(), (asker, ino, what.clone(), inode.map_or(0, |it| it.attr.version)));
        let work = async move {
            leader.acquaintances.borrow_mut().note_push(ino, &what, leader.host().now());
            let others = leader.audience(ino, &what).into_iter().filter(|it| *it != asker.node);
            leader.post(asker.node, others, (ino, what)).await;
            Ok(())
        };
        self.pushes.join_or_start(self, key, work).await?;
        Ok(Detail::Done)
    }

    fn audience(&self, ino: Ino, what: &Lasting) -> Vec<NodeId> {
        let openers = matches!(what, Lasting::Renamed(_)).then(|| self.openers(ino)).flatten();
        let (known, map) = (self.acquaintances.borrow(), self.map.get());
        // The notice of a directory that has gone must still be settled.
        let met = known.meetings(self.records().inode(ino).map_or(Kind::Dir, |it| it.attr.kind));
        let alive = map.sessions.iter().filter(|(_, it)| is_live(it));
        let cares = |node: &NodeId| openers.as_ref().is_none_or(|it| it.contains(node));
        alive
            .map(|(node, _)| *node)
            .filter(|node| met.may_have(ino, *node) && cares(node))
            .collect()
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
