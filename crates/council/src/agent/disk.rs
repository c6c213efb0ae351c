//! Proves to the council that the disk is the one that it remembers (I8).
//!
//! The stamp is raised only after the council has accepted the old one. Otherwise an older copy of
//! the disk could catch up with the record just by being started often enough.

use std::{collections::BTreeSet, io, time::Duration};

use baton_host::{Disk, Host};
use baton_rpc::Seed;
use baton_wire::{
    Level, Role,
    admin::LOST_CHANGES,
    map::{ClusterMap, DiskState},
};

use super::{
    Agent, Forever, Trust,
    identity::{self, Identity, PEERS_MAX},
};
use crate::{
    Config, Error,
    messages::{CheckIn, Disclaim, Register, Stamp, Unwelcome},
    state::Horizon,
};

/// A rollback by less than the time between stamps goes unnoticed here. That time starts short,
/// doubles up to the usual, and is longer in a large cluster, where each stamp is a row to log.
const STAMP_FIRST: Duration = Duration::from_millis(250);
const STAMP_USUAL: Duration = Duration::from_secs(2);
const STAMP_PER_NODE: Duration = Duration::from_millis(20);
const STAMP_LONGEST: Duration = Duration::from_secs(10);

/// The wait for the council to do without a disk starts short, since it is mostly over as soon as
/// the other nodes have reported.
const RETRY_FIRST: Duration = Duration::from_millis(20);
const RETRY_LONGEST: Duration = Duration::from_millis(500);

pub const SHARD_DIR: &str = "shard";
/// Distrusted replicas are kept in here until an operator deletes them.
pub const SET_ASIDE_DIR: &str = "set-aside";

/// An identity that no council has on record.
pub fn blank_identity(host: &Host, config: &Config, peers: Vec<Seed>) -> Identity {
    let stamp = Stamp { disk: host.random() | 1, count: 0 };
    Identity {
        cluster: config.cluster,
        node: Some(host.node()),
        stamp,
        peers,
        ..Identity::default()
    }
}

/// Those of the other roles' directories that exist. A role that finds none takes the disk for a
/// new one, so only the agent can tell that one has been deleted.
pub fn role_dirs(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    let mut dirs = BTreeSet::from_iter(disk.list("")?);
    dirs.retain(|name| [SHARD_DIR, "store"].contains(&name.as_str()));
    // The store notices for itself that its directory has been emptied.
    if dirs.contains(SHARD_DIR) && disk.list(SHARD_DIR)?.is_empty() {
        dirs.remove(SHARD_DIR);
    }
    Ok(dirs)
}

/// Moves the files of a directory to the same path under another. It blocks.
pub fn move_files(disk: &dyn Disk, dir: &str, under: &str) -> io::Result<()> {
    let kept_in = format!("{under}/{dir}");
    disk.create_dir(dir)?;
    disk.create_dir(&kept_in)?;
    for name in disk.list(dir)? {
        disk.rename(&format!("{dir}/{name}"), &format!("{kept_in}/{name}"))?;
    }
    disk.sync_dir(&kept_in)?;
    disk.sync_dir(dir)
}

impl From<Unwelcome> for Error {
    fn from(reason: Unwelcome) -> Self {
        match reason {
            Unwelcome::Removed => Self::Removed,
            Unwelcome::Outdated(format) => Self::Outdated(format),
            Unwelcome::OtherDisk | Unwelcome::Needed => Self::Superseded,
        }
    }
}

impl Agent {
    /// Finishes once the council has logged a stamp that no earlier copy of the disk carries.
    pub(super) async fn check_in(&self) -> Result<(), Error> {
        loop {
            let recorded = self.recorded_stamp().await;
            let stamp = self.identity.borrow().stamp;
            let welcome = match recorded {
                Some(recorded) if !stamp.continues(recorded) => {
                    tracing::warn!(
                        "this disk is empty or older than the cluster remembers; if the cluster \
                         can do without the right one, its replicas will be rebuilt and its chunks \
                         verified"
                    );
                    self.set_trust(Trust::Distrusted);
                    let welcome = self.replace_disk(recorded).await;
                    if let Ok(blank) = &welcome {
                        // A crash before the identity is written leaves a disk that the council
                        // does not know, so all of this is done again.
                        self.set_replicas_aside().await?;
                        self.amend(|identity| identity.clone_from(blank)).await?;
                        self.set_trust(Trust::Trusted);
                    }
                    welcome.map(drop)
                }
                _ => {
                    self.set_trust(Trust::Trusted);
                    self.amend(|identity| identity.stamp.count += 1).await?;
                    let stamp = self.identity.borrow().stamp;
                    self.link.call(&self.registration(recorded, stamp)).await
                }
            };
            match welcome {
                // A request from an earlier start was logged in between.
                Err(Unwelcome::OtherDisk) => {}
                welcome => return Ok(welcome?),
            }
        }
    }

    async fn recorded_stamp(&self) -> Option<Stamp> {
        let answer = self
            .link
            .call(&CheckIn { life: self.life(), endpoint: self.config.endpoint.clone() })
            .await;
        self.first_new_shard.get_or_init(|| answer.next_shard);
        answer.recorded
    }

    fn registration(&self, recorded: Option<Stamp>, stamp: Stamp) -> Register {
        Register {
            recorded: recorded.map(|stamp| stamp.disk),
            stamp,
            endpoint: self.config.endpoint.clone(),
            rack: self.config.rack.clone(),
            capacity: self.space.get().total,
            level: Level::of_release(),
        }
    }

    /// Has the council void the recorded disk, and gives the identity that it has logged instead.
    /// That waits for as long as the recorded disk is needed, and writes nothing: the disk may only
    /// be unmounted, and the next start may find it.
    async fn replace_disk(&self, recorded: Stamp) -> Result<Identity, Unwelcome> {
        let Identity { stamp, peers, .. } = self.identity.borrow().clone();
        let mut blank = blank_identity(self.host(), &self.config, peers);
        blank.stamp.count = recorded.count.max(stamp.count) + 1;
        self.link.call(&Disclaim { recorded }).await;
        let (register, mut pause) = (self.registration(Some(recorded), blank.stamp), RETRY_FIRST);
        loop {
            match self.link.call(&register).await {
                Err(Unwelcome::Needed) => self.host().sleep(pause).await,
                welcome => return welcome.map(|()| blank),
            }
            if pause < RETRY_LONGEST && pause * 2 >= RETRY_LONGEST {
                tracing::warn!(
                    "the cluster cannot do without this node's own disk yet, so the node waits; if \
                     that disk is only unmounted, mount it and restart the node"
                );
            }
            pause = (pause * 2).min(RETRY_LONGEST);
        }
    }

    /// The shard role opens its files only once it has a map, which is after this.
    async fn set_replicas_aside(&self) -> io::Result<()> {
        let (disk, Stamp { disk: id, count }) = (self.host().disk(), self.identity.borrow().stamp);
        let set_aside = move || {
            if role_dirs(&*disk)?.contains(SHARD_DIR) {
                let dir = format!("{SET_ASIDE_DIR}/{id:016x}-{count}");
                move_files(&*disk, SHARD_DIR, &dir)?;
                identity::copy_to(&*disk, &dir)?;
                return Ok(Some(dir));
            }
            io::Result::Ok(None)
        };
        if let Some(dir) = self.host().blocking(set_aside).await? {
            tracing::warn!("the replicas that were on this disk are now in {dir}/");
        }
        Ok(())
    }

    /// Whether a replica that still has its place has been found to lack part of its past.
    fn is_rolled_back(&self) -> bool {
        let history = self.history.borrow();
        let info = history.map().nodes.get(&self.host().node());
        info.is_some_and(|info| self.rolled_back_serial.get() >= Some(info.first_serial))
    }

    /// Whether the map says that the node lacks the disk that it runs on. An operator has then gone
    /// on without it while it was cut off.
    fn is_counted_out(&self) -> bool {
        let history = self.history.borrow();
        let info = history.map().nodes.get(&self.host().node());
        info.is_some_and(|info| info.disk != DiskState::Present)
    }

    async fn start_afresh(&self) -> Result<(), Error> {
        self.is_registering.set(true);
        let blank = loop {
            let recorded = self.recorded_stamp().await;
            match self.replace_disk(recorded.ok_or(Error::Superseded)?).await {
                Err(Unwelcome::OtherDisk) => {}
                welcome => break welcome?,
            }
        };
        self.amend(|identity| *identity = blank).await?;
        self.is_registering.set(false);
        // The same loss must not be acted on twice.
        self.changed.until(|| !self.is_rolled_back()).await;
        Ok(())
    }

    pub(super) async fn keep_stamping(&self) -> Forever {
        let mut pause = STAMP_FIRST;
        loop {
            let seats_moved = || peers(self.history.borrow().map()) != self.identity.borrow().peers;
            let has_grown =
                || self.identity.borrow().horizon.lacks_parts_of(self.history.borrow().map());
            let cannot_wait =
                || self.is_rolled_back() || has_grown() || self.knows_seats() && seats_moved();
            let _either_way = self.host().timeout(pause, self.changed.until(cannot_wait)).await;
            if self.is_rolled_back() {
                self.start_afresh().await?;
            } else if self.is_counted_out() {
                self.check_in().await?;
            }
            self.stamp().await?;
            self.drop_spent_charter().await?;
            self.vitals.expect_nothing(Role::Council);
            let is_seated = self.seat.borrow().is_some();
            let nodes = if is_seated { 0 } else { self.history.borrow().map().nodes.len() };
            pause =
                (pause * 2).min((STAMP_PER_NODE * nodes as u32).clamp(STAMP_USUAL, STAMP_LONGEST));
        }
    }

    /// Puts each new level on the disk without waiting for the next stamp.
    pub(super) async fn follow_level(&self) -> Forever {
        let mut level = Level::FIRST;
        loop {
            level = self.host().level().above(level).await;
            self.amend(|_| ()).await?;
        }
    }

    async fn stamp(&self) -> Result<(), Error> {
        let (disk, known) = (self.host().disk(), self.identity.borrow().role_dirs.clone());
        let survey = move || {
            let present = role_dirs(&*disk)?;
            if present != known {
                present.get(SHARD_DIR).map_or(Ok(()), |dir| disk.sync_dir(dir))?;
                disk.sync_dir("")?;
            }
            let mut space = disk.space()?;
            space.free = space.total.min(space.free + disk.reclaimable());
            let has_lists = disk.list(LOST_CHANGES).is_ok_and(|names| !names.is_empty());
            Ok::<_, io::Error>((present, space, has_lists))
        };
        self.vitals.expect_progress(Role::Council);
        let (present, space, has_lists) = self.host().blocking(survey).await?;
        self.vitals.expect_progress(Role::Council);
        self.space.set(space);
        self.lists_lost_changes.set(has_lists);
        let has_log = self.seat.borrow().as_ref().and_then(|seat| seat.replica_with_log());
        self.amend(|identity| {
            identity.stamp.count += 1;
            identity.seat_has_log |= has_log.is_some() && has_log == identity.seat;
            identity.role_dirs.extend(present);
        })
        .await
    }

    /// Changes the identity durably, and with it saves what is known of the council.
    pub(super) async fn amend(&self, change: impl FnOnce(&mut Identity)) -> Result<(), Error> {
        let (gate, slot) = &self.file;
        let _turn = gate.enter(1).await;
        let mut identity = self.identity.borrow().clone();
        change(&mut identity);
        identity.seat_counts.clone_from(&self.seat_counts.borrow());
        identity.horizon = identity.horizon.join(Horizon::of(self.history.borrow().map()));
        identity.life = identity.life.max(self.life());
        if self.knows_seats() {
            identity.peers = peers(self.history.borrow().map());
        }
        let mut file = slot.take().ok_or_else(|| io::Error::other("an earlier write failed"))?;
        file.raise(self.host().level().get());
        let disk = self.host().disk();
        let write = move || {
            // A stamp says that the node would come back with this disk.
            disk.check_place()?;
            file.upgrade(&identity)?;
            file.write(&identity).map(|()| (file, identity))
        };
        let (file, identity) = self.host().blocking(write).await?;
        slot.set(Some(file));
        self.excused.borrow_mut().on_disk.clone_from(&identity.excused);
        self.identity.replace(identity);
        self.changed.notify();
        Ok(())
    }
}

pub fn peers(map: &ClusterMap) -> Vec<Seed> {
    let mut nodes: Vec<_> =
        map.council.members.iter().chain(&map.council.wanted).map(|it| it.node).collect();
    nodes.sort();
    nodes.dedup();
    let seed = |node| Some((node, map.nodes.get(&node)?.endpoint.clone()));
    nodes.into_iter().filter_map(seed).take(PEERS_MAX).collect()
}
