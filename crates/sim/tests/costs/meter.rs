//! Counts what an operation causes, and nothing else.
//!
//! The timers that were running when it began are postponed, which keeps heartbeats and renewals out.
//! All packets move in step, so that what gets batched does not depend on jitter, nor the number of
//! round trips on which roles happen to share a node.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_sim::{Cluster, Mount};
use baton_wire::{Role, audit::Digest, map::ClusterMap};
use baton_world::{DiskFaults, Envelope, Verdict};
use futures::future::{join_all, pending};

use crate::table::{Column, Figure, Row, Table};

pub const STORAGE_NODES: u32 = 5;
/// Packets arrive at the next multiple of this. The modelled kernel gives a name back within one,
/// and two are not enough for a Raft leader to think a commit late.
const HOP: Duration = Duration::from_micros(500);
const DISK: Duration = Duration::from_micros(100);
/// Before each operation, for the spare replicas to catch up.
const REST: Duration = Duration::from_millis(1300);
/// What an operation sends within this time of its return is counted too.
const AFTERMATH: Duration = Duration::from_millis(40);
/// An operation that waits for a postponed timer goes on after this, before any window has closed.
const POSTPONE_MAX: Duration = Duration::from_secs(1);
/// The method of Raft's messages.
const RAFT: u16 = 500;

type Counts = [u64; Column::ALL.len()];

pub struct Meter {
    pub cluster: Cluster,
    /// Those of workstations. The storage nodes' own stay idle.
    pub mounts: Vec<Mount>,
    counts: Rc<RefCell<Counts>>,
    rows: RefCell<Vec<Row>>,
}

fn count(counts: &mut Counts, packet: &Envelope) {
    let is_request = !packet.is_reply() && packet.method() != RAFT;
    let is_recall = is_request && packet.from.role == Role::Shard && packet.to.role == Role::Mount;
    counts[Column::Requests as usize] += u64::from(is_request);
    counts[Column::Recalls as usize] += u64::from(is_recall);
    counts[Column::Messages as usize] += 1;
    counts[Column::Bytes as usize] += (packet.packet.head.len() + packet.packet.bulk.len()) as u64;
}

fn until_next_hop(now: Duration) -> Duration {
    HOP - Duration::from_nanos((now.as_nanos() % HOP.as_nanos()) as u64)
}

impl Meter {
    pub fn new(seed: u64, mounts: usize) -> Self {
        let cluster = Cluster::new(seed, STORAGE_NODES);
        let world = &cluster.world;
        for node in cluster.nodes() {
            let faults = DiskFaults { latency: DISK..DISK, ..DiskFaults::default() };
            world.set_disk_faults(node, faults);
        }
        let counts = Rc::<RefCell<Counts>>::default();
        let (clock, counted) = (world.clone(), counts.clone());
        world.set_filter(move |packet| {
            count(&mut counted.borrow_mut(), packet);
            Verdict::Delay(until_next_hop(clock.now()))
        });
        let mounts = (0..mounts).map(|_| cluster.mount(cluster.add(None)).as_user()).collect();
        world.run_for(REST);
        Self { cluster, mounts, counts, rows: RefCell::default() }
    }

    pub fn finish(self) -> Table {
        self.cluster.world.shutdown();
        assert_eq!(self.cluster.stops(), []);
        Table(self.rows.take())
    }

    pub async fn measure<T>(&self, operation: &str, work: impl Future<Output = T>) -> T {
        let (outcome, counts) = self.count_without_old_timers(work).await;
        self.add_row(operation, counts, |column| column == Column::Bytes);
        outcome
    }

    /// For an operation that is long enough to meet timers of its own, which fire a little late by chance.
    pub async fn measure_roughly<T>(&self, operation: &str, work: impl Future<Output = T>) -> T {
        let (outcome, counts) = self.count_without_old_timers(work).await;
        self.add_row(operation, counts, |_| true);
        outcome
    }

    async fn count_without_old_timers<T>(&self, work: impl Future<Output = T>) -> (T, Counts) {
        let world = &self.cluster.world;
        world.sleep(REST).await;
        let map = self.cluster.map().await;
        world.postpone_timers();
        world.sleep(AFTERMATH).await;
        let resume = async {
            world.sleep(POSTPONE_MAX).await;
            world.resume_timers();
            pending().await
        };
        let (Either::Left(counted) | Either::Right(counted)) =
            race(self.count_during(&map, work), resume).await;
        world.resume_timers();
        counted
    }

    /// The timers run, and how often each fires in this time depends a little on when it started.
    pub async fn measure_idling(&self, operation: &str, time: Duration) {
        let (world, map) = (&self.cluster.world, self.cluster.map().await);
        let ((), mut counts) = self.count_during(&map, world.sleep(time)).await;
        counts[Column::RoundTrips as usize] = 0;
        self.add_row(operation, counts, |column| column != Column::RoundTrips);
    }

    async fn count_during<T>(
        &self,
        map: &ClusterMap,
        work: impl Future<Output = T>,
    ) -> (T, Counts) {
        let world = &self.cluster.world;
        let entries = self.applied_entries(map).await;
        world.sleep(until_next_hop(world.now())).await;
        world.reset_counters();
        self.counts.take();
        let start = world.now();
        let outcome = work.await;
        let hops = (world.now() - start).div_duration_f64(HOP) as u64;
        world.sleep(AFTERMATH).await;
        let mut counts = self.counts.take();
        counts[Column::RoundTrips as usize] = hops.div_ceil(2);
        counts[Column::Syncs as usize] = world.counters().syncs;
        counts[Column::Commits as usize] = self.applied_entries(map).await - entries;
        (outcome, counts)
    }

    /// By the leaders of all shards together.
    async fn applied_entries(&self, map: &ClusterMap) -> u64 {
        let indexes = map.shards.iter().map(async |(&shard, info)| {
            let leader = info.leader.expect("a leader");
            let digest = self.cluster.operator().call(leader, &Digest { shard }, REST).await;
            digest.unwrap().expect("a replica").0
        });
        join_all(indexes).await.into_iter().sum()
    }

    fn add_row(&self, operation: &str, counts: Counts, is_rough: fn(Column) -> bool) {
        let figure = |column| Figure { value: counts[column as usize], is_rough: is_rough(column) };
        let (operation, mounts) = (operation.into(), self.mounts.len());
        self.rows.borrow_mut().push(Row { operation, mounts, figures: Column::ALL.map(figure) });
    }
}
