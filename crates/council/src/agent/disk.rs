//! Proves to the council that the disk is the one that it remembers (I8).
//!
//! The stamp is raised only after the council has accepted the old one. Otherwise an older copy of
//! the disk could catch up with the record just by being started often enough.

use std::{collections::BTreeSet, io, time::Duration};

use baton_host::{Disk, Host};
use baton_rpc::Seed;
use baton_wire::map::ClusterMap;

use super::{
    Agent, Forever,
    identity::{Identity, PEERS_MAX},
};
use crate::{
    Error,
    messages::{CheckIn, Register, Stamp, Unwelcome},
};

/// A rollback by less than the time between stamps goes unnoticed here. That time starts short,
/// doubles up to the usual, and is longer in a large cluster, where each stamp is a row to log.
const STAMP_FIRST: Duration = Duration::from_millis(250);
const STAMP_USUAL: Duration = Duration::from_secs(2);
const STAMP_PER_NODE: Duration = Duration::from_millis(20);
const STAMP_LONGEST: Duration = Duration::from_secs(10);

pub const SHARD_DIR: &str = "shard";

/// An identity that no council has on record.
pub fn blank_identity(host: &Host, peers: Vec<Seed>) -> Identity {
    let stamp = Stamp { disk: host.random() | 1, count: 0 };
    Identity { node: Some(host.node()), stamp, peers, ..Identity::default() }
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

impl From<Unwelcome> for Error {
    fn from(reason: Unwelcome) -> Self {
        match reason {
            Unwelcome::Removed => Self::Removed,
            Unwelcome::OtherDisk => Self::Superseded,
        }
    }
}

impl Agent {
    /// Finishes once the council has logged a stamp that no earlier copy of the disk carries.
    pub(super) async fn check_in(&self) -> Result<(), Error> {
        loop {
            let endpoint = self.config.endpoint.clone();
            let recorded = self.link.call(&CheckIn { endpoint: endpoint.clone() }).await;
            self.compare_stamp(recorded).await?;
            let register = Register {
                recorded: recorded.map(|stamp| stamp.disk),
                stamp: self.identity.borrow().stamp,
                endpoint,
                rack: self.config.rack.clone(),
                capacity: self.space.get().total,
            };
            match self.link.call(&register).await {
                // A request from an earlier start was logged in between.
                Err(Unwelcome::OtherDisk) => {}
                welcome => return Ok(welcome?),
            }
        }
    }

    async fn compare_stamp(&self, recorded: Option<Stamp>) -> Result<(), Error> {
        let stamp = self.identity.borrow().stamp;
        match recorded {
            Some(recorded) if !stamp.continues(recorded) => {
                tracing::warn!(
                    "this disk is empty or older than the cluster remembers; its replicas will be \
                     rebuilt and its chunks verified"
                );
                self.disown_past(recorded.count).await?;
                self.trust_disk();
                Ok(())
            }
            _ => {
                self.trust_disk();
                self.amend(|identity| identity.stamp.count += 1).await
            }
        }
    }

    /// Gives the disk an identity that the council has no record of, with a stamp above `count`.
    async fn disown_past(&self, count: u64) -> Result<(), Error> {
        let mut blank = blank_identity(self.host(), self.identity.borrow().peers.clone());
        blank.stamp.count = count + 1;
        self.amend(|identity| *identity = blank).await
    }

    /// Whether a replica that still has its place has been found to lack part of its past.
    fn is_rolled_back(&self) -> bool {
        let history = self.history.borrow();
        let info = history.map().nodes.get(&self.host().node());
        info.is_some_and(|info| self.rolled_back_serial.get() >= Some(info.first_serial))
    }

    async fn start_afresh(&self) -> Result<(), Error> {
        self.is_registering.set(true);
        let count = self.identity.borrow().stamp.count;
        self.disown_past(count).await?;
        self.check_in().await?;
        self.is_registering.set(false);
        // The same loss must not be acted on twice.
        self.changed.until(|| !self.is_rolled_back()).await;
        Ok(())
    }

    pub(super) async fn keep_stamping(&self) -> Forever {
        let mut pause = STAMP_FIRST;
        loop {
            let seats_moved = || peers(self.history.borrow().map()) != self.identity.borrow().peers;
            let cannot_wait = || self.is_rolled_back() || self.version() > 0 && seats_moved();
            let _either_way = self.host().timeout(pause, self.changed.until(cannot_wait)).await;
            if self.is_rolled_back() {
                self.start_afresh().await?;
            }
            self.stamp().await?;
            let is_seated = self.seat.borrow().is_some();
            let nodes = if is_seated { 0 } else { self.history.borrow().map().nodes.len() };
            pause =
                (pause * 2).min((STAMP_PER_NODE * nodes as u32).clamp(STAMP_USUAL, STAMP_LONGEST));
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
            Ok::<_, io::Error>((present, disk.space()?))
        };
        let (present, space) = self.host().blocking(survey).await?;
        self.space.set(space);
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
        if self.version() > 0 {
            identity.peers = peers(self.history.borrow().map());
        }
        let mut file = slot.take().ok_or_else(|| io::Error::other("an earlier write failed"))?;
        let write = move || file.write(&identity).map(|()| (file, identity));
        let (file, identity) = self.host().blocking(write).await?;
        slot.set(Some(file));
        self.identity.replace(identity);
        self.changed.notify();
        Ok(())
    }
}

fn peers(map: &ClusterMap) -> Vec<Seed> {
    let mut nodes: Vec<_> =
        map.council.members.iter().chain(&map.council.wanted).map(|it| it.node).collect();
    nodes.sort();
    nodes.dedup();
    let seed = |node| Some((node, map.nodes.get(&node)?.endpoint.clone()));
    nodes.into_iter().filter_map(seed).take(PEERS_MAX).collect()
}
