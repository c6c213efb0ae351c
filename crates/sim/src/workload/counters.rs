//! Cells that are read and then replaced under a lock, as a counter would be.

use std::time::Duration;

use baton_client::Handle;
use baton_wire::{
    Errno, Ino,
    fs::{Kind, Lock, LockFamily, LockMode},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, files::Shared};
use crate::{
    cells::{self, HOLE},
    model::file::FileOp,
};

/// How long a program waits for a lock: not at all, until an early signal, or for good.
const PATIENCES: [Duration; 4] =
    [Duration::ZERO, Duration::from_millis(2), Duration::MAX, Duration::MAX];

pub struct Counters {
    file: Shared,
    /// The file that is locked: `file` itself, or one in another directory.
    guard: Ino,
    cells: u64,
    family: LockFamily,
}

impl Counters {
    pub async fn new(program: &mut Program, dir: Ino) -> Result<Self, Errno> {
        let file = Shared::new(program, dir, &[8, 8, 17_000]).await?;
        let family = program.rng.pick(&[LockFamily::Range, LockFamily::Range, LockFamily::Flock]);
        let guard = match program.rng.chance(0.3) {
            true => {
                let elsewhere = program.make(dir, "locks", Kind::Dir).await?;
                program.make(elsewhere, "lock", Kind::File).await?
            }
            false => file.ino,
        };
        Ok(Self { file, guard, cells: program.rng.within(1..3), family })
    }

    async fn count(
        &self,
        program: &mut Program,
        handle: Handle,
        data: Handle,
    ) -> Result<(), Errno> {
        let cell = program.rng.below(self.cells) as usize;
        let (start, end) = match self.family {
            LockFamily::Range => (self.file.offset(cell), self.file.offset(cell + 1) - 1),
            LockFamily::Flock => (0, u64::MAX),
        };
        let (family, mode) = (self.family, LockMode::Exclusive);
        let lock = Lock { family, owner: handle.0, pid: 1, mode, start, end };
        match program.mount.lock(handle, lock, program.rng.pick(&PATIENCES)).await {
            Err(Errno::AGAIN | Errno::INTR) => return Ok(()),
            outcome => outcome?,
        }
        self.swap(program, data, cell).await?;
        if program.rng.chance(0.3) {
            // The close will unlock.
            return Ok(());
        }
        program.mount.lock(handle, Lock { mode: LockMode::Unlock, ..lock }, Duration::ZERO).await
    }

    async fn swap(&self, program: &mut Program, handle: Handle, cell: usize) -> Result<(), Errno> {
        let Shared { ino, unit } = self.file;
        let (start, offset, to) = (program.now(), self.file.offset(cell), program.number());
        let old = program.mount.read(handle, offset, unit as u32).await?;
        let from = cells::parse(&old, unit).first().copied().unwrap_or(HOLE);
        if program.rng.chance(0.3) {
            program.think().await;
        }
        let mut outcome = program.mount.write(ino, handle, offset, cells::fill(to, unit, 1)).await;
        // The requirements ask only of a byte-range lock that a write be durable when it returns.
        if outcome.is_ok() && (self.family == LockFamily::Flock || self.guard != ino) {
            outcome = program.mount.sync(handle).await;
        }
        let place = self.file.record(program, start, FileOp::Swap { cell, from, to }, &outcome);
        outcome.map(|()| self.file.mark_saved(program, [place]))
    }
}

impl Workload for Counters {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            if program.only_watches || program.rng.chance(0.2) {
                return self.file.audit(program).await;
            }
            let data = program.mount.open(self.file.ino, true).await?;
            let counted = async {
                if self.guard == self.file.ino {
                    return self.count(program, data, data).await;
                }
                let guard = program.mount.open(self.guard, true).await?;
                self.count(program, guard, data).await.and(program.mount.close(guard).await)
            };
            counted.await.and(program.mount.close(data).await)
        })
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(self.file.audit(program))
    }
}
