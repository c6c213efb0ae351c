//! Giving up a write token that others are waiting for, and that would otherwise never go back.
//!
//! A leader waits for as long as the holder answers, so the holder judges itself. It is not stuck while it makes
//! progress, waits for the cluster, or is short of CPU.

use std::{rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    Errno,
    timing::{PULSE_EVERY, STALL_MAX},
    token::WriteToken,
};

use crate::{Client, files::File, patience::Patience};

/// A [`Hold`](crate::Hold) is broken after this long. Its call may be waiting for a node that waits for the token.
pub(crate) const HOLD_MAX: Duration = Duration::from_secs(12);
/// An upload may stand still for this long. If the stores are to blame, the map says so sooner.
const UPLOAD_MAX: Duration = Duration::from_secs(14);
const _: () = assert!(UPLOAD_MAX.as_secs() > STALL_MAX.as_secs() + 2 * PULSE_EVERY.as_secs());

/// How long a recalled token has been stuck.
#[derive(Default)]
pub(crate) struct Stall {
    /// When that was last judged, with the file's progress and what the token was waiting for.
    seen: Option<(Time, u64, Wait)>,
    lasted: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Stores,
    Shard,
    Hold,
}

impl Client {
    /// Call it for each recall that the token has outlasted.
    pub(crate) fn give_up_if_stuck(&self, file: &Rc<File>, token: WriteToken) {
        let mut slot = file.buffer.borrow_mut();
        let Some(buffer) = slot.as_mut().filter(|it| it.token == token) else { return };
        let is_changing = self.0.cache.borrow().is_changing(file.ino);
        let wait = match buffer.sealed.front() {
            Some(batch) if batch.stored.borrow().is_none() => Wait::Stores,
            None if !buffer.returning && !is_changing => Wait::Hold,
            _ => Wait::Shard,
        };
        let is_excused = self.is_starved()
            || self.usable_session().is_none()
            || wait == Wait::Stores && !self.0.chunks.has_trio_for_others();
        let (now, progress, stall) = (self.0.host.now(), file.progress.get(), &mut buffer.stall);
        stall.lasted = match stall.seen.replace((now, progress, wait)) {
            Some((then, before, was)) if (before, was) == (progress, wait) && !is_excused => {
                stall.lasted + Patience::countable(now - then)
            }
            _ => Duration::ZERO,
        };
        let (lasted, session, ino) = (stall.lasted, buffer.session, file.ino);
        drop(slot);
        match wait {
            Wait::Hold if lasted >= HOLD_MAX => {
                tracing::warn!(%ino, "returning a write token from under a call that is stuck");
                self.give_back_now(file);
            }
            Wait::Stores if lasted >= UPLOAD_MAX => {
                tracing::warn!(%ino, "dropping buffered writes: another node needs the file, and this one is cut off from the stores");
                let file = file.clone();
                self.spawn(|client| async move {
                    client.give_up(&file, session, token, Errno::IO).await
                });
            }
            _ => {}
        }
    }
}
