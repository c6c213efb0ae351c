//! Founding a group anew on what a minority of its replicas had.
//!
//! The new group has five new replicas, so no message of the old one reaches it. Each survivor's
//! successor, an *heir*, takes over its table, at a place in the log that ranks it among the heirs. The
//! other founders start hollow: they vote, but cannot lead, and ask for a snapshot. Their place is just
//! below the best heir's, so they vote for no other. Thus no leader is forced, no survivor's table is
//! dropped before a better one has arrived, and the first commit is on three disks like any other (I1).

use baton_wire::{ReplicaId, map::Origin, recovery::Remains};

use super::Groups;
use crate::{
    Key, Machine, Table,
    log::{Applied, Content, Log, Point},
    membership::Membership,
};

impl<M: Machine> Groups<M> {
    /// The replicas on this disk that have a log, and are not known to have lost part of it.
    pub fn remains(&self) -> Vec<(u32, Remains)> {
        let describe = |(group, replica)| {
            let stored = self.0.store.get(group).filter(|_| self.0.may_run(group, replica))?;
            let log = stored.log.borrow();
            let last = (log.term(log.last_index())?, log.last_index());
            let (is_hollow, electorates) = (stored.is_hollow(), electorates(&log));
            (last.1 > 0).then_some((group, Remains { replica, last, is_hollow, electorates }))
        };
        self.stored().into_iter().filter_map(describe).collect()
    }

    /// Gives a fresh machine the state that the replica's whole log leads to. It changes nothing.
    pub fn foresee(&self, group: u32, machine: &M) {
        self.final_table(group, machine);
    }

    /// A copy of the table that the replica's whole log leads to, and how far that is known to be committed.
    pub fn final_table(&self, group: u32, machine: &M) -> Option<(Table, u64)> {
        let stored = self.0.store.get(group).filter(|it| !it.is_hollow())?;
        let (log, table) = (stored.log.borrow(), stored.table.scratch_copy());
        apply_rest(&log, &table, machine);
        Some((table, log.hard.commit))
    }

    /// Whether `me` has yet to be [refounded](Self::refound), before it is started.
    pub fn awaits_founding(&self, group: u32, me: ReplicaId) -> bool {
        !self.0.store.config.succession.is_sealed()
            && self.0.may_run(group, me)
            && self.0.store.get(group).is_none_or(|it| it.replica() != me)
    }

    /// Stores a founder of a group that begins at `origin`, in place of any replica of the old group.
    /// It must be run to its end. After a crash the old replica is still there, or the new one is.
    pub async fn refound(
        &self,
        group: u32,
        me: ReplicaId,
        founders: &[ReplicaId],
        origin: &Origin,
        machine: &M,
    ) {
        let store = &self.0.store;
        self.0.stop(group);
        let log_at = |place: usize| {
            let last = Point { term: origin.term, index: origin.index + place as u64 };
            let membership = Membership { index: origin.index, ..Membership::founding(founders) };
            let mut log = Log::new(me, &[]);
            log.hard.term = last.term;
            log.restore(Applied { last, checksum: 0, membership });
            log
        };
        let survivor = store.get(group).filter(|it| !it.is_hollow()).and_then(|stored| {
            Some((origin.survivors.iter().rev().position(|it| *it == stored.replica())?, stored))
        });
        match survivor {
            Some((rank, stored)) => {
                // Any of these entries may have been acknowledged.
                apply_rest(&stored.log.borrow(), &stored.table, machine);
                stored.log.borrow_mut().mark_all_applied();
                let mut from = Key::default();
                while let Some(next) = machine.refound(&stored.table, origin.index, &from) {
                    from = next;
                    store.limit_backlog(&stored).await;
                }
                store.pass_on(&stored, log_at(2 * rank + 1)).await;
            }
            None if origin.survivors.is_empty() => drop(store.begin(group, log_at(0))),
            None => store.begin_hollow(group, log_at(2 * (origin.survivors.len() - 1))),
        }
    }
}

fn unapplied(log: &Log) -> impl Iterator<Item = (u64, &Content)> {
    (log.applied.last.index + 1..).map_while(|index| Some((index, &log.get(index)?.content)))
}

fn apply_rest<M: Machine>(log: &Log, table: &Table, machine: &M) {
    machine.restored(table);
    for (index, content) in unapplied(log) {
        if let Content::Command(bytes) = content
            && let Err(error) = table.apply(machine, index, bytes)
        {
            return table.reject("an entry of a survivor's log", error);
        }
    }
}

fn electorates(log: &Log) -> Vec<Vec<ReplicaId>> {
    let later = unapplied(log).filter_map(|(_, content)| match content {
        Content::Membership(bytes) => baton_wire::Level::decode::<Membership>(bytes).ok(),
        _ => None,
    });
    let memberships = [log.applied.membership.clone()].into_iter().chain(later);
    let sets = memberships.flat_map(|it| [it.voters, it.outgoing]);
    sets.filter(|set| !set.is_empty()).map(Vec::from_iter).collect()
}
