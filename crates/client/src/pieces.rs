//! Appending a record that comes in several pieces, with no other node's bytes between them.
//!
//! The pieces are buffered under the write token, which is held from the first until the call that
//! sends them has ended. Only the kernel knows when that is, and it is asked only if the token is
//! wanted back. A token can still be lost, so each later piece names the offset that it must get.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::{Errno, Ino, fs::CHUNK_MAX};
use bytes::Bytes;

use crate::{Client, Handle, Hold, Result, buffer::Buffer, files::File, room::Source};

/// A call that sends no piece for this long loses the token. Its hold would soon be broken anyway.
const PAUSE_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Piece {
    /// Where the file must end for the piece to be written.
    pub at: Option<u64>,
    /// No other can follow from the same call.
    pub is_last: bool,
}

impl File {
    pub(crate) fn is_kept_for_call(&self) -> bool {
        self.call.borrow().as_ref().is_some_and(Hold::lasts)
    }
}

impl Client {
    /// Whether a write at this offset would be buffered at the file's end, under a token that
    /// nobody is waiting for.
    pub fn is_buffering_at(&self, handle: Handle, offset: u64) -> bool {
        let Ok(open) = self.handle(handle) else { return false };
        let ends_there = |buffer: &Buffer| buffer.size == offset && !buffer.is_wanted_back;
        !open.must_write_through(None) && open.file.buffer.borrow().as_ref().is_some_and(ends_there)
    }

    /// Gives the offset that the bytes got, or `None` if the file does not end where it must.
    pub async fn append_piece(
        &self,
        handle: Handle,
        data: Bytes,
        Piece { at, is_last }: Piece,
    ) -> Result<Option<u64>> {
        let open = self.handle(handle)?;
        if !open.access.write {
            return Err(Errno::BADF);
        }
        if data.len() > CHUNK_MAX {
            return Err(Errno::INVAL);
        }
        let file = &open.file;
        let _turn = self.take_turn(file).await?;
        if !file.is_kept_for_call() {
            self.end_call(file.ino);
            file.call.replace(Some(self.hold_in_turn(file).await?));
        }
        let placed = async {
            let memory = self.admit(&open, data.len(), Source::Call(None), false).await?;
            open.check()?;
            let kept = file.buffer.borrow().as_ref().map(|it| (it.session, it.size));
            let (session, size) = kept.ok_or(Errno::IO)?;
            if at.is_some_and(|at| at != size) {
                return Ok(None);
            }
            open.has_written.set(true);
            if let Some(memory) = memory {
                return self.buffer(&open, None, data, memory).map(Some);
            }
            let offset = Box::pin(self.write_through(session, &open, None, data)).await?;
            self.note_advance(file.ino);
            if at.is_some_and(|at| at != offset) {
                tracing::warn!(ino = %file.ino, "EIO: the write token was lost amid an append");
                return Err(Errno::IO);
            }
            Ok(Some(offset))
        };
        let placed = placed.await;
        if is_last || !matches!(placed, Ok(Some(_))) {
            self.end_call(file.ino);
        }
        if matches!(placed, Ok(Some(_)))
            && (open.must_write_through(None) || !self.may_leave_buffered(file).await)
        {
            self.drain(file).await?;
            open.check()?;
        }
        placed
    }

    /// The call that sent the file's latest piece will send no more.
    pub fn end_call(&self, ino: Ino) {
        if let Some(file) = self.file_if_open(ino)
            && let Some(hold) = file.call.take()
        {
            drop(hold);
            file.changed.notify();
        }
    }

    /// The token is wanted back. Lets go of it once the call that has it has ended.
    pub(crate) async fn outwait_call(self, file: Rc<File>) {
        // How far the call has got. Another call cannot get a token that is wanted back.
        let size = || {
            let buffer = file.buffer.borrow();
            let held = buffer.as_ref().filter(|it| it.is_wanted_back && file.is_kept_for_call());
            held.map(|buffer| (buffer.token, buffer.size))
        };
        let Some((token, _)) = size() else { return };
        let is_over = || size().is_none_or(|(current, _)| current != token);
        let mut passing = self.0.kernel.pass_lock(file.ino);
        while !is_over() {
            let (before, ended) = (size(), race(&mut passing, file.changed.until(is_over)));
            let has_ended =
                matches!(race(ended, self.0.host.sleep(PAUSE_MAX)).await, Either::Left(_));
            // A piece that has its turn is waiting for us, not we for it.
            if has_ended || size() == before && file.turn.try_enter(1).is_some() {
                break;
            }
        }
        if is_over() {
            return;
        }
        // Not from under a piece that is about to be buffered.
        let _turn = file.turn.enter(1).await;
        if !is_over() {
            self.end_call(file.ino);
        }
    }
}
