//! The store role: immutable, checksummed chunks on the local disk.
//!
//! A store answers writes and reads (`serve`) from its `shelf`. Everything else it works out
//! from the cluster map by itself, so there is no plan to lose in a crash or an election:
//!
//! - where the map calls it incomplete, and at each start, it copies what it lacks (`rebuild`);
//! - if the holders in reach cannot say what that is, it asks the shards (`named`);
//! - it gives the other holders any chunks that it has brought and they lack (`share`);
//! - it re-reads its chunks and compares lists with its fellow members (`scrub`);
//! - it replaces any copy that turns out bad or absent (`mend`);
//! - it tells the council which trios it has whole (`vouch`);
//! - it drops the chunks of a trio that it has left once the members have verified theirs (`hand_over`);
//! - it gives back the space of what nobody needs (`sweep`).

mod bookmark;
mod crowd;
mod hand_over;
mod inventory;
mod losses;
mod mend;
mod named;
mod pace;
mod rebuild;
mod record;
mod scrub;
mod seal;
mod serve;
mod share;
mod shelf;
mod sweep;
mod vouch;

use std::{io, rc::Rc, time::Duration};

use baton_host::{Gate, Host};
use baton_rpc::{MapWatch, Rpc};
use baton_wire::{
    Address, Cast, NodeId, Role, TrioId,
    council::{DiskFailed, Pulse, StoreLoad},
    map::{Standing, TrioInfo},
    timing::PULSE_EVERY,
};

pub use crate::shelf::{Removal, has_good_copy};
use crate::{
    bookmark::Bookmark,
    crowd::Crowds,
    mend::{Orders, Suspects},
    pace::Pacer,
    rebuild::Progress,
    seal::Seal,
    serve::Arrivals,
    share::Shares,
    shelf::Shelf,
    vouch::Arrears,
};

/// A report goes out sooner when the store comes to vouch for a trio, but waits this long for more.
const GATHER_NEWS: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a chunk may be stored before the shard is asked whether anything names it.
    pub orphan_grace: Duration,
    /// The least rest between two passes of the scrub.
    pub scrub_rest: Duration,
    /// The least rate of the scrub, while no program is using the store.
    pub scrub_bytes_per_second: u64,
    /// How long copying an average trio should take in a large cluster, however busy that is.
    pub rebuild_goal: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            orphan_grace: Duration::from_secs(300),
            scrub_rest: Duration::from_secs(300),
            scrub_bytes_per_second: 8 << 20,
            rebuild_goal: Duration::from_secs(540),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot open the chunk store: {0}")]
pub struct Error(#[from] io::Error);

/// What the role's tasks share.
struct Store {
    config: Config,
    rpc: Rpc,
    map: MapWatch,
    shelf: Shelf,
    seal: Seal,
    bookmark: Bookmark,
    pacer: Pacer,
    suspects: Suspects,
    orders: Orders,
    progress: Progress,
    shares: Shares,
    arrears: Arrears,
    inquiries: named::Inquiries,
    arrivals: Arrivals,
    crowds: Crowds,
    /// The bytes of writes that have been let in and are not yet synced.
    writes: Gate,
    /// The bytes of reads that are waiting for the disk.
    reads: Gate,
}

/// Runs the role. It returns only if the disk cannot be opened.
///
/// After a failed sync it acknowledges nothing more and has the agent take the disk out of service,
/// but goes on serving reads: they are verified, and may be of a last copy.
pub async fn run(host: Host, config: Config) -> Result<(), Error> {
    run_observed(host, config, |_| {}).await
}

/// The same, for a simulator that wants to judge each removal of a copy at the moment of it.
pub async fn run_observed(
    host: Host,
    config: Config,
    observer: impl Fn(Removal) + 'static,
) -> Result<(), Error> {
    let rpc = Rpc::new(host.clone());
    let map = MapWatch::follow_agent(rpc.clone()).await;
    map.enforce_limits();
    tell_agent(&rpc, &Pulse);
    let (shelf, seal) = open(&host)
        .await
        .inspect_err(|error| tell_agent(&rpc, &DiskFailed { cause: error.to_string() }))?;
    map.changed().until(|| map.get().version >= seal.version()).await;

    shelf.observe(Box::new(observer));
    let bookmark = Bookmark::open(host.clone(), shelf.stored() > 0).await;
    let progress = Progress::new(&map.get());
    let store = Rc::new(Store {
        pacer: Pacer::new(host.clone(), map.clone()),
        suspects: Suspects::default(),
        orders: Orders::default(),
        progress,
        shares: Shares::default(),
        arrears: Arrears::default(),
        inquiries: Default::default(),
        arrivals: Arrivals::default(),
        crowds: Crowds::default(),
        writes: Gate::new(serve::WRITES_MAX),
        reads: Gate::new(serve::READS_MAX),
        config,
        rpc,
        map,
        shelf,
        seal,
        bookmark,
    });
    store.serve();
    let _chores = [
        host.spawn_owned(store.clone().report_load()),
        host.spawn_owned(store.clone().rebuild_as_needed()),
        host.spawn_owned(store.clone().answer_inquiries()),
        host.spawn_owned(store.clone().share_as_needed()),
        host.spawn_owned(store.clone().mend_suspects()),
        host.spawn_owned(store.clone().work_off_arrears()),
        host.spawn_owned(store.clone().scrub()),
        host.spawn_owned(store.clone().compare_with_fellows()),
        host.spawn_owned(store.clone().sweep_orphans()),
        host.spawn_owned(store.clone().sweep_everything()),
        host.spawn_owned(store.clone().hand_over_former_trios()),
        host.spawn_owned(store.clone().look_for_losses()),
    ];

    let cause = store.shelf.failed().await;
    tracing::error!("the disk has failed, so this store takes no more chunks: {cause}");
    loop {
        tell_agent(&store.rpc, &DiskFailed { cause: cause.clone() });
        host.sleep(PULSE_EVERY).await;
    }
}

async fn open(host: &Host) -> io::Result<(Shelf, Seal)> {
    let shelf = with_room(host, async || Shelf::open(host.clone()).await).await?;
    Ok((shelf, with_room(host, async || Seal::open(host.clone()).await).await?))
}

/// Opening makes a few small files. A failed sync never passes for a lack of room.
async fn with_room<T>(host: &Host, open: impl AsyncFn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open().await {
            Err(error) if shelf::is_lack_of_room(&error) => {
                tracing::warn!(%error, "waiting for room to open the chunk store");
            }
            outcome => return outcome,
        }
        host.sleep(PULSE_EVERY).await;
    }
}

fn tell_agent(rpc: &Rpc, message: &impl Cast) {
    rpc.cast(Address { node: rpc.host().node(), role: Role::Council }, message);
}

impl Store {
    async fn report_load(self: Rc<Self>) {
        loop {
            let began = self.host().now();
            let load = self.shelf.load().await;
            let copies = self.copies();
            let unverified = Some(self.bookmark.unverified());
            tell_agent(&self.rpc, &StoreLoad { copies: copies.clone(), unverified, ..load });
            if self.shelf.stalled_for() < self.host().now() - began + PULSE_EVERY * 2 {
                tell_agent(&self.rpc, &Pulse);
            }
            let news = self.progress.changed.until(|| self.copies() != copies);
            if self.host().timeout(PULSE_EVERY, news).await.is_ok() {
                self.host().sleep(GATHER_NEWS).await;
            }
        }
    }

    fn host(&self) -> &Host {
        self.rpc.host()
    }

    /// Looks at a trio in the current map. One that is not there yet has epoch 0 and no members.
    fn trio<T>(&self, trio: TrioId, look: impl FnOnce(&TrioInfo) -> T) -> T {
        look(self.map.get().trios.get(&trio).unwrap_or(&TrioInfo::default()))
    }

    fn is_member(&self, trio: TrioId) -> bool {
        self.trio(trio, |info| info.members.iter().any(|m| m.node == self.host().node()))
    }

    /// Whether the map says that this node has every chunk of the trio.
    fn is_complete(&self, trio: TrioId) -> bool {
        self.trio(trio, |info| holders(info).any(|holder| holder == (self.host().node(), true)))
    }

    /// A node that was removed while it ran never gets the mark, and never answers again.
    fn is_silent(&self, node: NodeId) -> bool {
        let map = self.map.get();
        map.nodes.get(&node).is_none_or(|info| info.silent || info.standing == Standing::Removed)
    }

    /// The other nodes that hold the trio's chunks and are worth asking: the complete ones first,
    /// and otherwise in random order.
    fn fellows(&self, trio: TrioId) -> Vec<NodeId> {
        self.fellows_by(trio, |_| 0)
    }

    /// The same, but those of least cost before other equals.
    fn fellows_by(&self, trio: TrioId, cost: impl Fn(NodeId) -> usize) -> Vec<NodeId> {
        let mut fellows: Vec<_> = self.trio(trio, |info| holders(info).collect());
        fellows.retain(|(node, _)| *node != self.host().node() && !self.is_silent(*node));
        fellows
            .sort_by_cached_key(|(node, complete)| (!complete, cost(*node), self.host().random()));
        fellows.into_iter().map(|(node, _)| node).collect()
    }
}

/// The trio's members and those that are leaving it, and whether each has every chunk.
fn holders(info: &TrioInfo) -> impl Iterator<Item = (NodeId, bool)> {
    let members = info.members.iter().map(|member| (member.node, member.complete));
    members.chain(info.leaving.iter().map(|node| (*node, true)))
}
