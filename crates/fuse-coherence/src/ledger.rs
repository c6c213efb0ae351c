//! Keeping the ledger up to date. Each call must come before the reply that it is about.

use baton_client::Stake;
use baton_fuse_proto::request::Node;
use baton_wire::{Ino, fs::Kind};

use crate::{Caches, OpenFile, shared::ledger::Entry};

impl Caches {
    /// From now on the mount survives a crash, if it is meant to.
    pub fn validate_ledger(&self) {
        let (features, door) = (self.features, self.door.number());
        let mut watch = self.watch.borrow_mut();
        if watch.survives_crashes() {
            watch.with_ledger(|ledger, pages| ledger.validate(pages, features, door));
        }
    }

    pub(crate) fn enter_references(
        &self,
        node: Node,
        ino: Ino,
        kind: Kind,
        recount: impl FnOnce(u64) -> u64,
    ) {
        self.watch.borrow_mut().with_ledger(|ledger, pages| {
            let count = recount(ledger.references(pages, node));
            let entry = Entry::References { node, ino, kind, count };
            if count > 0 { ledger.put(pages, entry) } else { ledger.erase(pages, entry) }
        });
    }

    /// `None` once the thread has acted on its reply.
    pub(crate) fn enter_reply(&self, thread: u32, dir: Option<Node>) {
        self.watch.borrow_mut().with_ledger(|ledger, pages| match dir {
            Some(dir) => ledger.put(pages, Entry::InHand { thread, dir }),
            None => ledger.erase(pages, Entry::InHand { thread, dir: Node(0) }),
        });
    }

    pub fn enter_refusal(&self, thread: u32, is_sent_back: bool) {
        self.watch.borrow_mut().with_ledger(|ledger, pages| match is_sent_back {
            true => ledger.put(pages, Entry::SentBack { thread }),
            false => ledger.erase(pages, Entry::SentBack { thread }),
        });
    }

    pub(crate) fn enter_homes(&self) {
        let mut nodes = self.nodes.borrow_mut();
        while let Some(ino) = nodes.moved.pop() {
            self.watch.borrow_mut().with_ledger(|ledger, pages| match nodes.home(ino) {
                Some((node, place)) => {
                    ledger.put(pages, Entry::Home { ino, node, place: place.unwrap_or(0) });
                }
                None => ledger.erase(pages, Entry::Home { ino, node: ino.into(), place: 0 }),
            });
        }
    }

    /// Enters the ids that a predecessor has handed over.
    pub(crate) fn enter_all(&self) {
        let inodes = self.inodes.borrow();
        for (ino, inode) in inodes.iter() {
            self.enter_references((*ino).into(), *ino, inode.told().kind, |_| inode.lookups);
        }
        for (node, ino, count) in self.nodes.borrow().fresh_ids() {
            let kind = inodes.get(&ino).map_or(Kind::File, |inode| inode.told().kind);
            self.enter_references(node, ino, kind, |_| count);
            self.enter_references(ino.into(), ino, kind, |all| all.saturating_sub(count));
        }
        self.enter_homes();
    }

    pub fn enter_handle(&self, handle: u64, ino: Ino, file: OpenFile, is_open: bool) {
        let entry = Entry::Handle { handle, ino, file, opened_by: 0 };
        self.watch.borrow_mut().with_ledger(|ledger, pages| match is_open {
            true => ledger.put(pages, entry),
            false => ledger.erase(pages, entry),
        });
    }

    pub fn enter_new_handle(&self, handle: u64, ino: Ino, file: OpenFile, opened_by: u64) {
        let entry = Entry::Handle { handle, ino, file, opened_by };
        // It may have been fenced, and reviewed, while it was being opened.
        self.client.review_later(ino);
        let told = self.client.forfeits_at_first_open(ino);
        self.watch.borrow_mut().with_ledger(|ledger, pages| {
            told.inspect(|&told| ledger.put(pages, Entry::Forfeits { ino, told }));
            ledger.put(pages, entry);
        });
    }

    pub(crate) fn erase_forfeits(&self, ino: Ino) {
        let entry = Entry::Forfeits { ino, told: 0 };
        self.watch.borrow_mut().with_ledger(|ledger, pages| ledger.erase(pages, entry));
    }

    /// Call it with no await between the client's taking the write or the lock and this.
    pub fn raise_stake(&self, ino: Ino, stake: Stake) {
        self.client.review_later(ino);
        self.enter_stake(ino, stake);
    }

    fn enter_stake(&self, ino: Ino, stake: Stake) {
        self.watch.borrow_mut().with_ledger(|ledger, pages| {
            if self.stakes.borrow_mut().insert((ino, stake)) {
                ledger.put(pages, Entry::Stake { ino, stake });
            }
        });
    }

    /// For a call that only this daemon can finish.
    pub fn keep_at_stake(&self, ino: Ino, is_kept: bool) {
        if is_kept {
            self.kept_at_stake.borrow_mut().insert(ino);
            self.raise_stake(ino, Stake::Writes);
        } else {
            self.kept_at_stake.borrow_mut().remove(&ino);
            self.client.review_later(ino);
        }
    }

    /// A crash must not count a file as lost that a program has been told is saved.
    pub fn lower_stake_if_saved(&self, ino: Ino) {
        if !self.client.may_have_writes_at_stake(ino) && !self.kept_at_stake.borrow().contains(&ino)
        {
            self.lower_stake(ino, Stake::Writes);
        }
    }

    /// Nor a lock that has been given up.
    pub fn lower_stake_if_unlocked(&self, ino: Ino) {
        if !self.client.may_seem_locked(ino) {
            self.lower_stake(ino, Stake::Locks);
        }
    }

    fn lower_stake(&self, ino: Ino, stake: Stake) {
        if self.stakes.borrow_mut().remove(&(ino, stake)) {
            let entry = Entry::Stake { ino, stake };
            self.watch.borrow_mut().with_ledger(|ledger, pages| ledger.erase(pages, entry));
        }
    }

    /// Makes the ledger say what the file has to lose now, and which forfeits it has been told of. An entry for
    /// those that is old only has a loss reported again.
    pub fn review_stakes(&self, ino: Ino) {
        if let Some(told) = self.client.told_forfeits(ino) {
            let entry = Entry::Forfeits { ino, told };
            self.watch.borrow_mut().with_ledger(|ledger, pages| ledger.put(pages, entry));
        }
        let mut now = self.client.stakes(ino);
        now.extend(self.kept_at_stake.borrow().contains(&ino).then_some(Stake::Writes));
        // A crash in between must find too many, and not too few.
        now.iter().for_each(|stake| self.enter_stake(ino, *stake));
        let all = [Stake::Writes, Stake::Locks, Stake::Fence];
        all.into_iter().filter(|it| !now.contains(it)).for_each(|it| self.lower_stake(ino, it));
    }
}
