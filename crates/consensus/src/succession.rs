//! Lets a process prove to the one that replaces it that their disk is current.
//!
//! A replica serves a probation because nothing on a disk can show that it is not an older copy. But
//! a process knows how many records it has written. If it stops its replicas for good, and tells its
//! successor that number by some other way than the disk, then a log that has just so many lacks
//! nothing that was ever promised. A replica that was past its probation needs no other.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use baton_wire::ReplicaId;
use futures::{
    channel::oneshot::{self, Receiver, Sender},
    future::join_all,
};
use serde::{Deserialize, Serialize};

/// Where one role's log ended, with all of it synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub(crate) end: LogEnd,
    /// The replicas that were past their probation, by group.
    pub(crate) proven: Vec<(u32, ReplicaId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub log_id: u64,
    pub records: u64,
}

/// One for each process, shared by its roles. Clones are the same.
#[derive(Clone, Debug, Default)]
pub struct Succession(Arc<Mutex<Estate>>);

#[derive(Debug, Default)]
struct Estate {
    /// For the logs that have yet to be opened.
    inherited: Vec<Proof>,
    /// How to ask for the proof of each log that has been.
    open: Vec<Sender<Sender<Proof>>>,
    is_sealed: bool,
}

impl Succession {
    /// No other process may be given the same proofs, since this one will write on.
    pub fn inherit(proofs: Vec<Proof>) -> Self {
        Self(Arc::new(Mutex::new(Estate { inherited: proofs, ..Estate::default() })))
    }

    /// Stops all this process's replicas for good, and waits for their disk. A log that has failed
    /// gives no proof.
    pub async fn bequeath(&self) -> Vec<Proof> {
        let sealed = Estate { is_sealed: true, ..Estate::default() };
        let Estate { mut inherited, open, .. } = std::mem::replace(&mut *self.estate(), sealed);
        let ask = async |engine: Sender<_>| {
            let (reply, proof) = oneshot::channel();
            engine.send(reply).ok()?;
            proof.await.ok()
        };
        inherited.extend(join_all(open.into_iter().map(ask)).await.into_iter().flatten());
        inherited
    }

    pub(crate) fn is_sealed(&self) -> bool {
        self.estate().is_sealed
    }

    /// For a log that has just been opened: its replicas that need no probation, and where the
    /// request for its own proof will arrive.
    pub(crate) fn claim(&self, end: LogEnd) -> (Vec<(u32, ReplicaId)>, Receiver<Sender<Proof>>) {
        let (mut estate, (ask, asked)) = (self.estate(), oneshot::channel());
        estate.open.push(ask);
        let proof = estate.inherited.extract_if(.., |it| it.end.log_id == end.log_id).next();
        (proof.filter(|it| it.end == end).map(|it| it.proven).unwrap_or_default(), asked)
    }

    fn estate(&self) -> MutexGuard<'_, Estate> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
