//! The agent, which runs on every storage node.

pub(crate) mod acls;
mod batches;
mod callers;
mod carrying;
mod disk;
mod excuses;
pub mod identity;
mod lives;
mod reports;
mod rivals;
mod routes;
mod salvage;
mod seat;
pub mod stored_map;
mod vitals;
mod vouch;

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    rc::Rc,
};

use baton_consensus::Groups;
use baton_host::{Gate, Host, Signal, Space, Time};
use baton_rpc::{CouncilLink, Rpc, Seed};
use baton_wire::{
    NodeId, ShardId,
    council::{DiskFailed, OnProbation, StoreLoad},
    map::ClusterMap,
};
use disk::{blank_identity, role_dirs};
use excuses::Excused;
use futures::{FutureExt, future::try_join_all};
use identity::{Identity, IdentityFile};
use lives::read_charter;
pub use salvage::{salvage, stand_aside};
use seat::Seat;
use vitals::Vitals;

use crate::{
    Config, Error, Founder, LABEL_MAX,
    founding::{first_seats, read_founders},
    history::History,
    leases::Overdue,
    roster::Absences,
    state::{Charter, Council},
};

/// The node's other roles follow closely, so few changes need keeping for them.
const HISTORY_DEPTH: usize = 256;

/// The result of a task that ends only if the node must stop serving.
type Forever = Result<Infallible, Error>;

/// Whether the disk holds all that it ever promised.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    Unknown,
    /// It is believed to, so its seat may run.
    Trusted,
    /// It does not, and the council has yet to agree to a fresh start. Nothing is written meanwhile.
    Distrusted,
}

struct Agent {
    rpc: Rpc,
    config: Config,
    link: CouncilLink,
    founders: Vec<Founder>,
    /// As it is on the disk, from a recovery until its council has answered.
    charter: RefCell<Option<Rc<Charter>>>,
    /// Takes a recovery's steps one at a time.
    refounding: Gate,
    /// As it is on the disk.
    identity: RefCell<Identity>,
    /// Whoever holds the gate may take the file.
    file: (Gate, Cell<Option<IdentityFile>>),
    trust: Cell<Trust>,
    /// The highest serial among the replicas that have been found to lack part of their past.
    rolled_back_serial: Cell<Option<u32>>,
    /// The disk is being registered anew, so the council may not know it for a moment.
    is_registering: Cell<bool>,
    /// The next shard to be made, when the council first answered.
    first_new_shard: OnceCell<ShardId>,
    /// Empty until the council has checked the disk.
    history: RefCell<History>,
    /// The latest version of the map whose policy is on the disk.
    stored_through: Cell<u64>,
    /// Who last answered a report, and when that was sent.
    heard: Cell<Option<(NodeId, Time)>>,
    briefed: Signal,
    /// These three are as of that report.
    seat_counts: RefCell<Vec<(NodeId, u64)>>,
    overdue: RefCell<Overdue>,
    absences: RefCell<Absences>,
    /// The seats that have asked this one to vouch for them.
    askers: RefCell<BTreeSet<NodeId>>,
    /// The agents that have looked for the council here, and where they listen. The map may lack some.
    seekers: RefCell<BTreeMap<NodeId, String>>,
    excused: Rc<RefCell<Excused>>,
    /// The council's log, once the node has had a seat.
    groups: OnceCell<Groups<Council>>,
    seat: RefCell<Option<Seat>>,
    /// What the shard role last said.
    on_probation: RefCell<Option<OnProbation>>,
    /// The expiry number up to which each shard that is led here has fenced, until that has settled.
    fenced: RefCell<BTreeMap<ShardId, u64>>,
    space: Cell<Space>,
    lists_lost_changes: Cell<bool>,
    load: RefCell<Option<(StoreLoad, Time)>>,
    vitals: Vitals,
    batch: batches::Batch,
    callers: callers::Callers,
    carrying: carrying::Carrying,
    failure: RefCell<Option<Error>>,
    /// Notified when the map, the seat or what is known of the disk changes.
    changed: Signal,
}

/// Runs the node's agent, and its council replica whenever it has a seat. It returns only if the
/// node must stop serving.
pub async fn run(host: Host, config: Config) -> Result<(), Error> {
    if config.endpoint.len().max(config.rack.len()) > LABEL_MAX {
        return Err(Error::LongLabel);
    }
    let agent = Rc::new(Agent::open(host, config).await?);
    agent.open_stored_seat().await?;
    agent.serve_council_calls();
    agent.serve_own_roles();
    agent.serve_testimony();
    agent.serve_recovery();
    agent.serve_dismissals();
    let nudges = agent.listen_for_nudges();
    agent.listen_for_probation(&nudges);
    agent.listen_for_fences(&nudges);
    let member = async {
        agent.check_in().await?;
        let duties = [
            agent.report(&nudges).boxed_local(),
            agent.keep_stamping().boxed_local(),
            agent.keep_storing_map(&nudges).boxed_local(),
            agent.follow_level().boxed_local(),
            agent.pass_on_declaration().boxed_local(),
            agent.make_itself_known().boxed_local(),
        ];
        try_join_all(duties).await.map(|ends| ends[0])
    };
    let tasks = [
        member.boxed_local(),
        agent.seek_vouchers().boxed_local(),
        agent.ask_the_silent().boxed_local(),
        agent.record_excuses().boxed_local(),
        agent.keep_seat().boxed_local(),
        agent.watch_vitals().boxed_local(),
        agent.await_failure().boxed_local(),
        agent.host().level().outdated().map(|it| Err(Error::Outdated(it))).boxed_local(),
    ];
    let outcome = try_join_all(tasks).await.map(drop);
    agent.rpc.close();
    outcome
}

impl Agent {
    async fn open(host: Host, config: Config) -> Result<Self, Error> {
        let (disk, cluster, node) = (host.disk(), config.cluster, host.node());
        let read = move || {
            let (disk, space) = (&*disk, disk.space()?);
            let (mut file, identity) = IdentityFile::open(disk)?;
            if let Some(identity) = &identity {
                identity.check_owner(cluster, node)?;
                file.upgrade(identity)?;
            }
            Ok::<_, Error>((
                file,
                identity,
                (read_founders(disk)?, read_charter(disk)?),
                role_dirs(disk)?,
                space,
            ))
        };
        let (file, identity, (founders, charter), role_dirs, space) = host.blocking(read).await?;
        host.level().learn(file.level());
        let identity = match identity {
            Some(Identity { node: None, cluster, stamp, .. }) => {
                Identity { cluster, stamp, ..founders_identity(host.node(), &founders) }
            }
            Some(identity) if !identity.role_dirs.is_subset(&role_dirs) => {
                tracing::warn!("a directory is gone from this disk, so the rest is not trusted");
                blank_identity(&host, &config, identity.peers)
            }
            Some(identity) => identity,
            None => blank_identity(&host, &config, Vec::new()),
        };
        let (rpc, excused) = (Rpc::new(host), Rc::<RefCell<Excused>>::default());
        excused.borrow_mut().on_disk.clone_from(&identity.excused);
        Ok(Self {
            link: CouncilLink::new(rpc.clone(), &seeds(&config, &identity.peers)),
            rpc,
            config,
            founders,
            charter: RefCell::new(charter.map(Rc::new)),
            refounding: Gate::new(1),
            batch: Default::default(),
            callers: Default::default(),
            carrying: Default::default(),
            groups: OnceCell::new(),
            seat_counts: RefCell::new(identity.seat_counts.clone()),
            identity: RefCell::new(identity),
            file: (Gate::new(1), Cell::new(Some(file))),
            trust: Cell::new(Trust::Unknown),
            rolled_back_serial: Cell::new(None),
            is_registering: Cell::new(false),
            history: RefCell::new(History::new(ClusterMap::default(), |_| HISTORY_DEPTH)),
            first_new_shard: OnceCell::new(),
            stored_through: Cell::new(0),
            heard: Cell::new(None),
            briefed: Signal::default(),
            overdue: RefCell::default(),
            absences: RefCell::default(),
            askers: RefCell::default(),
            seekers: RefCell::default(),
            excused,
            seat: RefCell::new(None),
            on_probation: RefCell::new(None),
            fenced: RefCell::default(),
            space: Cell::new(space),
            lists_lost_changes: Cell::new(false),
            load: RefCell::new(None),
            vitals: Vitals::default(),
            failure: RefCell::new(None),
            changed: Signal::default(),
        })
    }

    fn host(&self) -> &Host {
        self.rpc.host()
    }

    fn version(&self) -> u64 {
        self.history.borrow().map().version
    }

    fn set_trust(&self, trust: Trust) {
        self.trust.set(trust);
        self.changed.notify();
    }

    fn note_disk_failure(&self, DiskFailed { cause }: DiskFailed) {
        self.fail(Error::Disk(cause));
    }

    fn fail(&self, error: Error) {
        self.failure.borrow_mut().get_or_insert(error);
        self.changed.notify();
    }

    async fn await_failure(&self) -> Forever {
        loop {
            if let Some(error) = self.failure.take() {
                return Err(error);
            }
            self.changed.wait().await;
        }
    }
}

/// The seats that the disk remembers, and then the configured nodes.
fn seeds(config: &Config, peers: &[Seed]) -> Vec<Seed> {
    let is_new = |peer: &&Seed| config.seeds.iter().all(|seed| seed.0 != peer.0);
    peers.iter().filter(is_new).chain(&config.seeds).cloned().collect()
}

fn founders_identity(node: NodeId, founders: &[Founder]) -> Identity {
    let seats = first_seats(founders);
    let peers =
        founders.iter().filter(|founder| seats.iter().any(|seat| seat.node == founder.node));
    Identity {
        node: Some(node),
        peers: peers.map(|founder| (founder.node, founder.endpoint.clone())).collect(),
        seat: seats.into_iter().find(|seat| seat.node == node),
        ..Identity::default()
    }
}
