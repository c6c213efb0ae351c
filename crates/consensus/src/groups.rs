//! The handles through which a role uses its groups.

mod refound;

use std::{rc::Rc, time::Duration};

use baton_host::Signal;
use baton_rpc::Rpc;
use baton_wire::{NodeId, ReplicaId};
use futures::TryFutureExt;

use crate::{
    Config, Error, Machine, Members, NotLeader, Room, Table, engine::Engine, membership::Wanted,
    node::Node, replica::Replica, store::Store,
};

/// All the replicas of one role on one node. They talk to the same role on other nodes, and run
/// until this, its clones and every [`Group`] have been dropped.
pub struct Groups<M: Machine>(Rc<Engine<M>>);

/// One replica of one group. Clones are the same replica.
pub struct Group<M: Machine> {
    engine: Rc<Engine<M>>,
    replica: Rc<Replica<M>>,
}

impl<M: Machine> Groups<M> {
    /// Recovers what is in the directory, or makes it. No group starts.
    pub async fn open(rpc: Rpc, dir: &str, config: Config) -> Result<Self, Error> {
        let store = Store::open(rpc.host().clone(), dir, config).await?;
        Ok(Self(Engine::start(rpc, store)))
    }

    /// The replicas on this disk, running or not.
    pub fn stored(&self) -> Vec<(u32, ReplicaId)> {
        self.0.store.replicas()
    }

    /// Resumes what is stored for `me`, erasing any other replica of the group. With nothing
    /// stored, a founder starts from an empty table, and any other replica waits to be added.
    ///
    /// Serials must rise. A replica that was erased here has forgotten its votes, so it stays
    /// stopped; one whose disk was lost must not be started at all (I8). If a leader finds that
    /// the disk was rolled back, all its replicas stop, and the node's agent is sent
    /// [`DiskRolledBack`](baton_wire::council::DiskRolledBack) until they have been erased.
    pub fn start(
        &self,
        group: u32,
        me: ReplicaId,
        founders: &[ReplicaId],
        machine: Rc<M>,
    ) -> Group<M> {
        let (engine, store) = (self.0.clone(), &self.0.store);
        let run =
            |stored| Rc::new(Replica::new(engine.host().clone(), store.clone(), stored, machine));
        let has_past = engine.may_run(group, me);
        if !has_past {
            tracing::warn!(group, ?me, "not starting a replica that has lost its past");
        }
        if !has_past || store.config.succession.is_sealed() {
            let replica = run(store.placeholder(group, me));
            replica.stop();
            return Group { engine, replica };
        }
        engine.stop(group);
        let replica = run(store.resume_or_begin(group, me, founders));
        if !replica.stored.is_hollow() {
            replica.machine.restored(&replica.stored.table);
        }
        engine.add(replica.clone());
        engine.flush_soon();
        Group { engine, replica }
    }

    /// Stops the group's replica, if it is running, and keeps it on the disk.
    pub fn stop(&self, group: u32) {
        self.0.stop(group);
    }

    /// Stops the group's replica, if it is running, and deletes it from the disk.
    pub fn erase(&self, group: u32) {
        self.0.stop(group);
        // One more record would void the proof. The successor will erase it.
        if !self.0.store.config.succession.is_sealed() {
            self.0.store.erase(group);
            self.0.flush_soon();
        }
    }

    /// Until this is called, the replicas may use the whole disk.
    pub fn set_room(&self, room: Room) {
        self.0.store.room.set(room);
    }

    /// Whether the disk is down to its floor, so that no replica takes entries.
    pub fn is_starved(&self) -> bool {
        self.0.store.is_starved()
    }

    /// Whether some replica has given its table up for lack of room, and has yet to get it back.
    pub fn has_hollow(&self) -> bool {
        self.0.store.has_hollow()
    }

    /// How long the log has been waiting for the disk.
    pub fn stalled_for(&self) -> Duration {
        self.0.store.stalled_for()
    }

    /// One step of checking, on the device, all of the state file that has been read or written. It
    /// begins at 0, and gives where to go on. `None` if the groups have [failed](Self::failed).
    pub async fn verify(&self, from: u64) -> Option<Option<u64>> {
        // Checkpoints wait for a step.
        const STEP_BYTES: u64 = 4 << 20;
        self.0.store.check_stretch(from, STEP_BYTES).await
    }

    /// Waits for a failed sync, corruption or a poisoned table. All groups have then stopped.
    pub async fn failed(&self) -> Error {
        self.0.store.failed().await
    }
}

impl<M: Machine> Group<M> {
    pub fn table(&self) -> &Table {
        &self.replica.stored.table
    }

    /// Whether the table has been given up for lack of room, and so stands for nothing.
    pub fn is_hollow(&self) -> bool {
        self.replica.stored.is_hollow()
    }

    /// The term in which this replica leads, once an entry of that term has been applied. It may
    /// have been deposed without knowing: see [`Self::confirm`].
    pub fn leading(&self) -> Option<u64> {
        self.replica.leading()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.replica.leader()
    }

    /// Notified when the leader or the members change, and when the group stops.
    pub fn changed(&self) -> &Signal {
        &self.replica.changed
    }

    /// See [`Groups::stalled_for`].
    pub fn stalled_for(&self) -> Duration {
        self.engine.store.stalled_for()
    }

    pub fn applied(&self) -> u64 {
        self.replica.applied()
    }

    pub fn members(&self) -> Members {
        self.replica.stored.log.borrow().applied.membership.members()
    }

    /// Gives the command's outcome once it is synced on a majority and applied here.
    ///
    /// The command takes its place at the call, and only if this replica leads in `term`. Of one
    /// term's commands, those that commit are always the first so many, in the order of the calls.
    pub fn propose(
        &self,
        term: u64,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Outcome, NotLeader>> + use<M> {
        self.propose_with(term, command, false)
    }

    /// The same. If it `is_urgent`, the caller can act on the outcome before this replica applies
    /// the commands that have committed with it. That costs them one turn of the role's tasks.
    pub fn propose_with(
        &self,
        term: u64,
        command: &M::Command,
        is_urgent: bool,
    ) -> impl Future<Output = Result<M::Outcome, NotLeader>> + use<M> {
        self.engine.flush_soon();
        let entry = self.replica.stored.table.level().encode(command);
        self.replica.propose(term, entry.into(), is_urgent).map_err(|_| NotLeader)
    }

    /// Succeeds if this replica still led after the call, once the table holds everything that
    /// was committed before the call. Calls share rounds of heartbeats, and touch no disk.
    pub fn confirm(&self, term: u64) -> impl Future<Output = Result<(), NotLeader>> + use<M> {
        self.engine.flush_soon();
        self.replica.confirm(term).map_err(|_| NotLeader)
    }

    /// Sets the voters to work towards whenever this replica leads. New replicas catch up as
    /// learners before they are swapped in, and a leader hands over before it is removed.
    ///
    /// `generation` orders these wishes. The group logs it, and ignores any from an earlier one.
    pub fn steer(&self, generation: u64, voters: &[ReplicaId]) {
        let voters = voters.iter().copied().collect();
        self.replica.node.borrow_mut().wanted = Wanted { generation, voters };
    }

    /// A replica that starts takes no part until a majority that is past this stage, or every
    /// voter, has said how far its log goes; after a minute, all but one will do. This names the
    /// voters that need not be waited for, since their logs are lost. It is asked at each tick, and
    /// must not use the group.
    pub fn excuse(&self, has_nothing: impl Fn(ReplicaId) -> bool + 'static) {
        self.replica.node.borrow_mut().excuses = Box::new(has_nothing);
    }

    /// Names the voters that this replica would excuse after a restart, going by its disk. They get
    /// no answer, and so cannot come to vote while that is so. It must not use the group.
    pub fn keep_waiting(&self, is_excused_on_disk: impl Fn(ReplicaId) -> bool + 'static) {
        self.replica.node.borrow_mut().is_kept_waiting = Box::new(is_excused_on_disk);
    }

    /// Spares the replica that wait. Only for one that provably never ran before: an empty log is no
    /// proof, since the disk may be an older copy.
    pub fn waive_probation(&self) {
        self.drive(Node::waive_probation);
    }

    /// `None` if the replica is known to hold all that it ever acknowledged. Otherwise the nodes
    /// whose answers it is waiting for, which are none if it is stopped, out of room or only catching up.
    pub fn on_probation(&self) -> Option<Vec<NodeId>> {
        if !self.replica.is_running() {
            return Some(Vec::new());
        }
        let lacks_room = self.is_hollow() || self.engine.store.is_starved();
        let awaited = self.replica.node.borrow().awaited().or(lacks_room.then(Vec::new))?;
        Some(awaited.iter().map(|voter| voter.node).collect())
    }

    /// The same, but also some if the replica does not keep up with its leader, and so helps no commit.
    pub fn lacks_vote(&self) -> Option<Vec<NodeId>> {
        self.on_probation().or_else(|| self.replica.node.borrow().is_lagging().then(Vec::new))
    }

    /// Whether a busy leader would have been heard from by now.
    pub fn misses_leader(&self) -> bool {
        self.replica.is_running() && self.replica.node.borrow().misses_leader()
    }

    /// For a leader: whether a replica on that node answers its heartbeats.
    pub fn is_answered_by(&self, node: NodeId) -> bool {
        self.replica.node.borrow().is_answered_by(node)
    }

    /// Tries to hand the lead to that node, or else to the most up-to-date follower. Nothing
    /// happens if it is silent or behind, or within a second of the last try.
    pub fn transfer(&self, to: Option<NodeId>) {
        self.drive(|node| node.transfer(to));
    }

    /// Stands for election without waiting for a timeout, unless there is a leader.
    pub fn campaign(&self) {
        self.drive(Node::campaign);
    }

    /// That node has failed to answer a call. If it leads and has sent no heartbeat either, this
    /// replica acts as if their connection had broken.
    pub fn give_up_on(&self, node: NodeId) {
        if self.misses_leader() {
            self.engine.give_up_on(&self.replica, node);
        }
    }

    /// The applied index, and a hash of the table as of that index. It reads the whole table.
    pub async fn digest(&self) -> (u64, u64) {
        let (applied, view) = (self.applied(), self.table().view());
        let hashing = self.engine.host().blocking(move || view.digest());
        (applied, self.engine.store.health.check(hashing.await).unwrap_or(0))
    }

    fn drive(&self, act: impl FnOnce(&mut Node)) {
        if self.replica.is_running() {
            act(&mut self.replica.node.borrow_mut());
            self.engine.flush_soon();
        }
    }
}

impl<M: Machine> Clone for Groups<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self { engine: self.engine.clone(), replica: self.replica.clone() }
    }
}
