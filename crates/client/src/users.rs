//! On whose behalf a change is made, which the shard puts in its feed.
//!
//! Creates, removals and renames name their caller themselves. For any other change it is the user of the call
//! that is being polled. Buffered writes are committed later and by another task, so their file remembers who
//! wrote them.

use std::{future::poll_fn, pin::Pin, rc::Rc};

use baton_wire::{Level, change::Change};

use crate::{Client, Result, files::File};

impl Client {
    /// Runs calls on behalf of a user. With `None`, writes count as those of whoever last wrote to the file
    /// here or opened it for writing, which is all that is known of stores into a mapping.
    pub async fn on_behalf_of<T>(
        &self,
        uid: Option<u32>,
        mut calls: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        poll_fn(|context| {
            let outer = self.0.user.replace(uid);
            let outcome = calls.as_mut().poll(context);
            self.0.user.set(outer);
            outcome
        })
        .await
    }

    /// See [`Submit::user`](baton_wire::shard::Submit::user).
    pub(crate) fn user_of(&self, change: &Change) -> Option<u32> {
        if self.0.host.level().get() < Level(9) {
            return None;
        }
        let writer = || self.file_if_open(change.rewrites()?)?.user.get();
        match change {
            Change::Link { .. } | Change::SetAttr { .. } | Change::SetXattr { .. } => {
                self.0.user.get()
            }
            _ if change.is_buffered() => writer(),
            _ => change.rewrites().and(self.0.user.get()).or_else(writer),
        }
    }

    pub(crate) fn note_opener(&self, file: &File) {
        if !file.has_unsaved_writes() {
            file.user.update(|earlier| self.0.user.get().or(earlier));
        }
    }

    /// Whether a commit of the file's buffered writes would name someone other than the caller.
    pub(crate) fn has_other_writer(&self, file: &File) -> bool {
        self.0.user.get().is_some_and(|user| file.user.get() != Some(user))
    }

    /// Call it with the file's turn, before a write is buffered. A commit names one user, so another's writes go first.
    pub(crate) async fn note_writer(&self, file: &Rc<File>) -> Result<()> {
        let Some(user) = self.0.user.get() else { return Ok(()) };
        if file.user.get().is_some_and(|earlier| earlier != user) {
            Box::pin(self.drain(file)).await?;
        }
        file.user.set(Some(user));
        Ok(())
    }
}
