//! Proves to the council that the disk is the one that it remembers (I8).
//!
//! The stamp is raised only after the council has accepted the old one. Otherwise an older copy of
//! the disk could catch up with the record just by being started often enough.

use std::{io, time::Duration};

use baton_host::Host;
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

/// An identity that no council has on record.
pub fn blank_identity(host: &Host, peers: Vec<Seed>) -> Identity {
    let stamp = Stamp { disk: host.random() | 1, count: 0 };
    Identity { node: Some(host.node()), stamp, peers, ..Identity::default() }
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
                let mut blank = blank_identity(self.host(), self.identity.borrow().peers.clone());
                blank.stamp.count = recorded.count + 1;
                self.amend(|identity| *identity = blank).await?;
                self.trust_disk();
                Ok(())
            }
            _ => {
                self.trust_disk();
                self.amend(|identity| identity.stamp.count += 1).await
            }
        }
    }

    pub(super) async fn stamp(&self) -> Forever {
        let mut pause = STAMP_FIRST;
        loop {
            self.host().sleep(pause).await;
            let has_log = self.seat.borrow().as_ref().and_then(|seat| seat.replica_with_log());
            self.amend(|identity| {
                identity.stamp.count += 1;
                identity.seat_has_log |= has_log.is_some() && has_log == identity.seat;
            })
            .await?;
            let disk = self.host().disk();
            self.space.set(self.host().blocking(move || disk.space()).await?);
            let nodes = if has_log.is_some() { 0 } else { self.history.borrow().map().nodes.len() };
            pause =
                (pause * 2).min((STAMP_PER_NODE * nodes as u32).clamp(STAMP_USUAL, STAMP_LONGEST));
        }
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
