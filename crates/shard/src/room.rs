//! Keeps the shards from filling the disks that they live on.
//!
//! Small files are kept in the metadata, and every voter stores them. A voter with no room left
//! stops, and a group with no majority left cannot even delete. So a node that is down to its reserve
//! is *cramped*, and tells the other members of its groups. While those groups can do without it,
//! they go on growing. Once one of them *needs* it, all the shards that it is in refuse to grow.
//!
//! They still take renames, locks and new attributes, each of which may add a little. So once a node
//! that is needed has only what its checkpoints need, it is *exhausted*, and they take only deletions.
//!
//! A node that is not needed stops following its groups when half of the reserve has gone. It uses
//! the rest to drop the replicas that have fallen behind, and fetches them again once they fit.
//!
//! Another program can take the reserve, and an estimate can fall short. So the node also holds a
//! *ballast* of allocated space, which pays for the logs and checkpoints once nothing is free.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_consensus::Groups;
use baton_host::{Map, Set, Space, Time};
use baton_rpc::{MapWatch, Rpc};
use baton_wire::{
    Address, NodeId, Role, ShardId,
    map::{ClusterMap, Seats, VOTERS},
};

use crate::{peer::Cramped, state::ShardMachine};

/// The free space that is kept for deleting things: a share of the disk, up to a limit. It is half
/// of what the store leaves free.
const RESERVE_SHARE: u64 = 40;
const RESERVE_MAX: u64 = 1 << 30;
/// A batch has at most one inode for this much of the reserve.
const RESERVE_PER_INODE: u64 = 64 << 10;
/// One entry writes at most this share of the smallest reserve beyond what it carries, up to a limit.
const STEP_SHARE: u64 = 16;
const STEP_MAX: u64 = 1 << 20;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
const MEASURE_TIGHT_EVERY: Duration = Duration::from_millis(100);
/// For a second after a tight disk has lost room. The shards grow until one measure has shown that nodes
/// are cramped and the next that they are needed, and a follower that lags has yet to store even more.
const MEASURE_FILLING_EVERY: Duration = Duration::from_millis(10);
const TELL_EVERY: Duration = Duration::from_millis(500);
/// A node that has not said for this long that it is cramped has room again, or is silent.
const BELIEVE_FOR: Duration = Duration::from_secs(3);
const MAJORITY: usize = VOTERS / 2 + 1;

pub struct Room {
    rpc: Rpc,
    map: MapWatch,
    /// What each cramped node last said, this one included, and until when that is believed.
    cramped: RefCell<Map<NodeId, (Cramped, Time)>>,
    /// Each group's part of what this node's disk has beyond its reserve.
    spare: Cell<u64>,
    is_below_floor: Cell<bool>,
}

impl Room {
    pub fn new(rpc: Rpc, map: MapWatch) -> Rc<Self> {
        let (cramped, spare, is_below_floor) = Default::default();
        let room = Rc::new(Self { rpc, map, cramped, spare, is_below_floor });
        let listener = room.clone();
        room.rpc.listen(move |from, cramped: Cramped| {
            if from.role == Role::Shard {
                listener.note(from.node, cramped);
            }
        });
        room
    }

    pub fn is_cramped(&self) -> bool {
        self.word_of(self.rpc.host().node()).is_some()
    }

    pub fn may_grow(&self, shard: ShardId) -> bool {
        !self.any_member(shard, |it| it.is_needed)
    }

    pub fn is_exhausted(&self, shard: ShardId) -> bool {
        self.any_member(shard, |it| it.is_exhausted)
    }

    /// Whether work that has begun, and that somebody waits for, may go on growing. It gets half of the reserve.
    pub fn may_go_on(&self, shard: ShardId) -> bool {
        self.may_grow(shard) || !(self.is_below_floor.get() || self.is_exhausted(shard))
    }

    /// How much one of this node's shards can grow, if the others all do too.
    pub fn spare(&self) -> u64 {
        self.spare.get()
    }

    /// How many bytes one entry may write beyond those that it carries.
    pub fn step(&self, shard: ShardId) -> u64 {
        let map = self.map.get();
        let all = map.shards.get(&shard).into_iter().flat_map(|info| members(&info.seats));
        let disks = all.filter_map(|node| Some(map.nodes.get(&node)?.capacity));
        STEP_MAX.min(reserve(disks.filter(|it| *it > 0).min().unwrap_or(u64::MAX)) / STEP_SHARE)
    }

    /// How many inodes, up to `usual`, one entry may touch. Each may be on pages of its own, and no
    /// checkpoint can save half an entry.
    pub fn batch(&self, shard: ShardId, usual: usize) -> usize {
        let map = self.map.get();
        let all = map.shards.get(&shard).into_iter().flat_map(|info| members(&info.seats));
        let cramped = all.filter(|node| self.word_of(*node).is_some());
        let smallest = cramped.filter_map(|node| Some(map.nodes.get(&node)?.capacity)).min();
        smallest.map_or(usual, |it| ((reserve(it) / RESERVE_PER_INODE) as usize).clamp(1, usual))
    }

    fn any_member(&self, shard: ShardId, test: impl Fn(Cramped) -> bool) -> bool {
        let (map, passes) = (self.map.get(), |node| self.word_of(node).is_some_and(&test));
        map.shards.get(&shard).is_some_and(|info| members(&info.seats).any(passes))
    }

    pub async fn watch_disk(self: Rc<Self>, groups: Groups<ShardMachine>) {
        let (host, mut told_at, mut has_warned) = (self.rpc.host(), Time::default(), false);
        let (mut last_free, mut filling_until) = (0, Time::default());
        loop {
            let disk = host.disk();
            let measuring = host.blocking(move || {
                // Each checkpoint tells the disk how large the state is.
                disk.restore_ballast(0);
                (disk.space(), disk.held_ballast())
            });
            let (Ok(Space { total, free }), ballast) = measuring.await else {
                host.sleep(MEASURE_EVERY).await;
                continue;
            };
            let reserve = reserve(total);
            let floor = reserve / 2;
            let is_tight = baton_consensus::Room::is_tight_at(free, floor);
            let groups_here = groups_of(host.node(), &self.map.get()).count().max(1) as u64;
            self.spare.set(free.saturating_sub(reserve) / groups_here);
            self.is_below_floor.set(free < floor);
            // A hollow replica has made room on the disk, but is of no use to its group.
            let is_cramped = free < reserve || groups.has_hollow();
            let room = baton_consensus::Room { free, floor, ballast, is_needed: false, is_tight };
            let is_spent = free + ballast < room.working_space();
            let counts = |word: Cramped| {
                word.is_needed && (groups.is_starved() || is_spent && !word.is_exhausted)
            };
            let is_needed = is_cramped && self.is_needed(free < floor, counts);
            let room = baton_consensus::Room { is_needed, ..room };
            groups.set_room(room);
            if groups.is_starved() && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(free, "No space left on device: the shards go on without this node");
            }
            has_warned &= is_cramped;
            if !is_cramped {
                self.cramped.borrow_mut().remove(&host.node());
            } else {
                let is_exhausted = is_needed && is_spent;
                let word = Cramped { is_needed, is_exhausted };
                let is_news = self.word_of(host.node()) != Some(word);
                self.note(host.node(), word);
                if is_news {
                    tracing::warn!(
                        free,
                        shards_give_enospc = is_needed,
                        is_exhausted,
                        "the disk is full"
                    );
                }
                if is_news || host.now() - told_at >= TELL_EVERY {
                    told_at = host.now();
                    self.tell_fellows(word);
                }
            }
            if free < std::mem::replace(&mut last_free, free) {
                filling_until = host.now() + MEASURE_EVERY;
            }
            host.sleep(match is_tight {
                true if !is_needed && host.now() < filling_until => MEASURE_FILLING_EVERY,
                true => MEASURE_TIGHT_EVERY,
                false => MEASURE_EVERY,
            })
            .await;
        }
    }

    /// Whether one of this node's groups has no majority of other members with room. Silent nodes
    /// mostly come back, so they are counted until half of the reserve has gone.
    ///
    /// A node that is starved, or has only its working space left, may be behind by more than it has. So it also counts
    /// those that are needed, if they pass `counts`: they go on following, and already keep the shards from growing.
    fn is_needed(&self, is_desperate: bool, counts: impl Fn(Cramped) -> bool) -> bool {
        let (map, me) = (self.map.get(), self.rpc.host().node());
        let is_silent = |node| map.nodes.get(&node).is_none_or(|info| info.silent);
        let has_room = |&node: &NodeId| {
            let follows = self.word_of(node).is_none_or(&counts);
            node != me && follows && !(is_desperate && is_silent(node))
        };
        groups_of(me, &map).any(|seats| members(seats).filter(has_room).count() < MAJORITY)
    }

    fn tell_fellows(&self, word: Cramped) {
        let (map, me) = (self.map.get(), self.rpc.host().node());
        let mut told = Set::from_iter([me]);
        for node in groups_of(me, &map).flat_map(members).filter(|node| told.insert(*node)) {
            self.rpc.cast(Address { node, role: Role::Shard }, &word);
        }
    }

    fn note(&self, node: NodeId, word: Cramped) {
        self.cramped.borrow_mut().insert(node, (word, self.rpc.host().now() + BELIEVE_FOR));
    }

    fn word_of(&self, node: NodeId) -> Option<Cramped> {
        let (word, until) = *self.cramped.borrow().get(&node)?;
        (self.rpc.host().now() < until).then_some(word)
    }
}

fn reserve(capacity: u64) -> u64 {
    RESERVE_MAX.min(capacity / RESERVE_SHARE)
}

/// The council's log is on the same disk, so it counts too.
fn groups_of(node: NodeId, map: &ClusterMap) -> impl Iterator<Item = &Seats> {
    let all = map.shards.values().map(|info| &info.seats).chain([&map.council]);
    all.filter(move |seats| members(seats).any(|member| member == node))
}

fn members(seats: &Seats) -> impl Iterator<Item = NodeId> {
    seats.members.iter().map(|replica| replica.node)
}
