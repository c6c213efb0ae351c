//! The mount's part in keeping a file from being run on one node and written on another.

use baton_wire::{
    Ino,
    shard::Query,
    token::{InUse, Refreshed, Use},
};

use crate::{Client, Result, recall::ANSWER_WITHIN};

impl Client {
    /// Fails with `ETXTBSY` if another mount has the file's other use.
    pub async fn check_use(&self, ino: Ino, what: Use) -> Result<()> {
        if self.0.host.level().get() >= Use::LEVEL {
            self.ask(ino.shard(), Query::Use { ino, what }).await?;
        }
        Ok(())
    }

    pub(crate) async fn on_in_use(self, InUse { session, ino, what }: InUse) -> Refreshed {
        if !self.session_is(session) {
            return Refreshed::NotMine;
        }
        if what == Use::Buffer {
            let has_written = self.file_if_open(ino).is_some_and(|file| file.is_spared_forfeits());
            return Refreshed::Done { open: Vec::from_iter(has_written.then_some(ino)) };
        }
        match self.0.host.timeout(ANSWER_WITHIN, self.0.kernel.is_in_use(ino, what)).await {
            Ok(is_in_use) => Refreshed::Done { open: Vec::from_iter(is_in_use.then_some(ino)) },
            Err(_) => Refreshed::Working,
        }
    }
}
