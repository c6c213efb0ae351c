//! Passing the session, with its open files and locks, to the node's next process; or ending it.
//!
//! Little has to be passed, because the mount first gives up what it can get again: it stops
//! caching, commits its buffers and waits for its changes' answers. To the cluster, the gap is a
//! pause. The successor goes on with the same session and the next unused numbers, so no request
//! or chunk name is used twice (I6), and locks keep their owners and their places in the queues.

pub(crate) mod frozen;

use baton_host::{Map, Set};
use baton_wire::{Errno, Ino, Level, SessionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Access, Client, Handle, closing::Closing, files::File, forfeits::SeenForfeits};

#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "Client")]
pub struct Handover {
    session: Option<SessionId>,
    next_changes: Vec<(ShardId, u64)>,
    next_chunk: u64,
    last_handle: u64,
    handles: Vec<frozen::OpenHandle>,
    locks: Vec<(Ino, frozen::HeldLocks)>,
    grants: Vec<(Ino, frozen::Grant)>,
    waiters: Vec<frozen::Waiter>,
    /// Those that are owed to the next `fsync` of each file.
    losses: Vec<(Ino, Errno)>,
    /// An append may take the kernel's size before the handover, and be served after it.
    missed_ends: Vec<(Ino, u64)>,
    /// The losses that are owed to single handles. After a crash there is none, and each in `losses` is owed to every reader of its file.
    unseen_losses: Option<Map<Handle, Errno>>,
    /// The writers among those that have lost nothing of their own.
    bystanders: Set<Handle>,
    /// Those of each handle's file, and how many of them are not owed to it.
    forfeits: Vec<(Handle, frozen::SeenForfeits, u32)>,
}

#[derive(Clone, Copy)]
pub struct OpenHandle {
    pub handle: Handle,
    pub ino: Ino,
    pub access: Access,
    /// It has lost writes or locks, and gives `EIO` until it is closed.
    pub has_failed: bool,
    /// A lock that was taken through it has been lost.
    pub has_lost_lock: bool,
}

impl From<OpenHandle> for frozen::OpenHandle {
    fn from(live: OpenHandle) -> Self {
        Self {
            handle: live.handle,
            ino: live.ino,
            has_failed: live.has_failed,
            has_lost_lock: live.has_lost_lock,
            access: frozen::Access {
                read: live.access.read,
                write: live.access.write,
                sync: live.access.sync,
            },
        }
    }
}

impl From<frozen::OpenHandle> for OpenHandle {
    fn from(frozen: frozen::OpenHandle) -> Self {
        Self {
            handle: frozen.handle,
            ino: frozen.ino,
            has_failed: frozen.has_failed,
            has_lost_lock: frozen.has_lost_lock,
            access: Access {
                read: frozen.access.read,
                write: frozen.access.write,
                sync: frozen.access.sync,
            },
        }
    }
}

/// What a file stands to lose if the daemon crashes, or has lost already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stake {
    /// Its handles that are open for writing would fail, and `fsync` would once on the others.
    Writes,
    /// All of its handles would, and every writer on the mount: the lock may guard any file.
    Locks,
    /// Its handles that are open for writing would fail, since one has already.
    Fence,
}

impl Handover {
    /// The successor will start a new session, and so end the old one.
    pub fn after_crash(
        handles: Vec<OpenHandle>,
        lost: &Set<(Ino, Stake)>,
        told_forfeits: &Map<Ino, u32>,
        last_handle: u64,
    ) -> Self {
        let written = lost.iter().filter(|(_, stake)| *stake == Stake::Writes);
        let losses = written.map(|(ino, _)| (*ino, Errno::IO)).collect();
        let handles = Vec::from_iter(handles.into_iter().map(Into::into));
        let forfeits = assume_forfeits(&handles, told_forfeits);
        Self { handles, losses, last_handle, forfeits, ..Self::default() }
    }
}

fn assume_forfeits(
    handles: &[frozen::OpenHandle],
    told: &Map<Ino, u32>,
) -> Vec<(Handle, frozen::SeenForfeits, u32)> {
    let written = Set::from_iter(handles.iter().filter(|it| it.access.write).map(|it| it.ino));
    let seen = |ino| {
        SeenForfeits::after_crash(told.get(&ino).copied().unwrap_or(0), written.contains(&ino))
    };
    handles.iter().map(|it| (it.handle, seen(it.ino).into(), 0)).collect()
}

impl Client {
    /// Starts committing every buffer, and returning its write token. True if nothing is left to
    /// do: no write is unsaved, and no change is unanswered. It visits every open file.
    pub fn save_all(&self) -> bool {
        let files = self.0.files.borrow().all();
        files.iter().for_each(|file| self.give_back(file));
        files.iter().for_each(|file| self.give_lock_token_back(file));
        let is_unlocking = |file: &File| {
            file.lock_calls.borrow().has_final()
                || file.releasing.get() > 0
                || file.may_have_lock_token()
        };
        files.iter().all(|file| file.buffer.borrow().is_none() && !is_unlocking(file))
            && files.iter().all(|file| file.owes_nothing_for_pages())
            && !files.iter().any(|file| file.is_taken_for_closed())
            && self.0.channels.borrow().values().all(|it| it.done_below() == it.next_seq())
    }

    pub fn ino_of(&self, handle: Handle) -> Option<Ino> {
        self.0.files.borrow().file_of(handle).map(|file| file.ino)
    }

    pub fn stakes(&self, ino: Ino) -> Set<Stake> {
        let (files, mut stakes) = (self.0.files.borrow(), Set::default());
        for (handle, open) in files.handles_of(ino) {
            let has_lost_lock = files.lost_locks.contains_key(&handle);
            let fence = if has_lost_lock { Stake::Locks } else { Stake::Fence };
            stakes.extend(open.fenced.get().then_some(fence));
            stakes.extend(open.unseen_loss().map(|_| Stake::Writes));
        }
        stakes.extend(self.would_owe(ino).then_some(Stake::Writes));
        stakes.extend(self.has_locks(ino).then_some(Stake::Locks));
        stakes
    }

    /// False only if [`Self::stakes`] has no [`Stake::Writes`] for the file. It looks at no handle.
    pub fn may_have_writes_at_stake(&self, ino: Ino) -> bool {
        self.would_owe(ino) || self.file_if_open(ino).is_some_and(|file| file.may_have_failed())
    }

    /// How many calls of [`Self::lock`] are doing nothing but wait for their turn.
    pub fn lock_waiters(&self) -> usize {
        self.0.waiters.borrow().queued.len()
    }

    /// Call it once [`Self::stop_caching`] has finished, [`Self::save_all`] is true, and no call is
    /// under way but the [`Self::lock_waiters`], which the successor's caller must make again. No
    /// task of this client may run afterwards.
    pub fn hand_over(&self) -> Handover {
        let (files, channels) = (self.0.files.borrow(), self.0.channels.borrow());
        let locks = files.all().into_iter().map(|file| (file.ino, (&*file.locks.borrow()).into()));
        let untold = files.losses.untold.iter().map(|(ino, cause)| (*ino, *cause));
        let unseen = files.unseen_losses().map(|(handle, _, cause)| (handle, cause));
        Handover {
            session: self.session_id(),
            next_changes: channels.iter().map(|(shard, it)| (*shard, it.next_seq())).collect(),
            next_chunk: self.0.chunks.next_number(),
            last_handle: files.last_handle,
            handles: files.open_handles().into_iter().map(Into::into).collect(),
            locks: locks.collect(),
            grants: files
                .all()
                .iter()
                .filter_map(|it| Some((it.ino, it.last_grant()?.into())))
                .collect(),
            losses: untold.collect(),
            unseen_losses: Some(unseen.collect()),
            bystanders: files.bystanders().collect(),
            forfeits: files
                .forfeits()
                .map(|(handle, seen, before)| (handle, seen.into(), before))
                .collect(),
            missed_ends: files
                .all()
                .iter()
                .filter_map(|it| Some((it.ino, it.missed_end()?)))
                .collect(),
            waiters: self.0.waiters.borrow().queued.values().map(|it| (*it).into()).collect(),
        }
    }

    /// Call it straight after [`Self::start`], before any task has run: a census must not find
    /// the files closed.
    pub fn take_over(&self, from: Handover) {
        self.0.host.level().learn(Level::SERVED);
        let untold = Map::from_iter(from.losses);
        let unseen_by = |open: &frozen::OpenHandle| match &from.unseen_losses {
            Some(unseen) => unseen.get(&open.handle).copied(),
            None => untold.get(&open.ino).copied().filter(|_| !open.access.write),
        };
        // Those that are owed a loss come first, so that the others are opened after it.
        let (owed, rest): (Vec<_>, _) =
            from.handles.into_iter().partition(|it| unseen_by(it).is_some());
        for open in owed.into_iter().chain(rest) {
            let (file, unseen) = (self.file(open.ino), unseen_by(&open));
            let is_spared = from.bystanders.contains(&open.handle);
            self.0.files.borrow_mut().reopen(file, open.into(), unseen, is_spared);
        }
        for (handle, seen, before) in from.forfeits {
            if let Ok(open) = self.0.files.borrow().even_if_failed(handle) {
                open.file.forfeits.set(seen.into());
                open.forfeits_before.set(before);
            }
        }
        from.grants.into_iter().for_each(|(ino, grant)| self.file(ino).inherit_grant(grant.into()));
        for (ino, end) in from.missed_ends {
            self.file(ino).closing.set(Closing::Missed(end));
        }
        self.0.files.borrow_mut().last_handle = from.last_handle;
        self.0.files.borrow_mut().losses.untold = untold;
        // The predecessor's last keep-alives may be old. The kernel's files are known once tasks run.
        self.spawn(|client| async move { client.send_keep_alives() });

        let Some(session) = from.session else { return };
        self.inherit_session(session);
        self.0.chunks.number_from(from.next_chunk);
        for (shard, next) in from.next_changes {
            self.inherit_channel(session, shard, next);
        }
        for (ino, locks) in from.locks {
            self.inherit_locks(session, ino, locks.into());
        }
        self.0.waiters.borrow_mut().inherited = from.waiters.into_iter().map(Into::into).collect();
    }
}
