//! One replica of one shard. It makes a [`Leader`] for each term that it wins, and ends it with
//! the term.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_consensus::Group;
use baton_host::Task;
use baton_rpc::Rpc;
use baton_wire::{ReplicaId, ShardId, shard::Refusal};

use crate::{
    leader::{Leader, Surroundings},
    peer::Offer,
    state::ShardMachine,
};

const LEADER_ANSWERS_WITHIN: Duration = Duration::from_millis(250);
const CHECK_EVERY: Duration = Duration::from_millis(100);

pub struct Replica {
    pub id: ReplicaId,
    pub group: Group<ShardMachine>,
    office: Rc<RefCell<Option<Office>>>,
    is_checking_leader: Rc<Cell<bool>>,
    _watcher: Task,
}

/// Ends the leader when it is dropped.
struct Office(Rc<Leader>);

impl Drop for Office {
    fn drop(&mut self) {
        self.0.end();
    }
}

impl Replica {
    pub fn start(
        around: Surroundings,
        shard: ShardId,
        id: ReplicaId,
        group: Group<ShardMachine>,
    ) -> Self {
        // A new shard need not wait for an election timeout.
        let info = around.map.get().shards.get(&shard).map(|info| (info.term, info.preferred));
        if info == Some((0, Some(id.node))) {
            group.campaign();
        }
        let (host, office) = (around.rpc.host().clone(), Rc::default());
        let _watcher = host.spawn_owned(watch(around, shard, group.clone(), Rc::clone(&office)));
        Self { id, group, office, is_checking_leader: Rc::default(), _watcher }
    }

    /// Calls the leader, because a mount doubts that it is alive.
    pub fn check_leader(&self, rpc: &Rpc) {
        let Some(node) = self.group.leader().filter(|node| *node != self.id.node) else { return };
        if self.is_checking_leader.replace(true) {
            return;
        }
        let (rpc, group, is_checking) =
            (rpc.clone(), self.group.clone(), self.is_checking_leader.clone());
        rpc.host().clone().spawn(async move {
            let again_at = rpc.host().now() + CHECK_EVERY;
            if rpc.call(node, &Offer { is_urgent: false }, LEADER_ANSWERS_WITHIN).await.is_err() {
                group.give_up_on(node);
            }
            rpc.host().sleep_until(again_at).await;
            is_checking.set(false);
        });
    }

    pub fn leader(&self) -> Result<Rc<Leader>, Refusal> {
        match (&*self.office.borrow(), self.group.leader()) {
            (Some(Office(leader)), _) => Ok(leader.clone()),
            (None, Some(node)) if node == self.id.node => Err(Refusal::Unavailable),
            (None, other) => Err(Refusal::NotLeader(other)),
        }
    }
}

async fn watch(
    around: Surroundings,
    shard: ShardId,
    group: Group<ShardMachine>,
    office: Rc<RefCell<Option<Office>>>,
) {
    let mut current = None;
    loop {
        group.changed().until(|| group.leading() != current).await;
        current = group.leading();
        let leader = current.map(|term| Leader::start(around.clone(), shard, term, group.clone()));
        office.replace(leader.map(Office));
    }
}
