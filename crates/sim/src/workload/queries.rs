//! A database: runs of queries, each of which reads a cell twice under a shared lock, and now and then a write.

use std::time::Duration;

use baton_client::Handle;
use baton_wire::{
    Errno, Ino,
    fs::{Lock, LockFamily, LockMode},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, files::Shared};
use crate::{cells, model::file::FileOp};

const UNIT: usize = 8;
const PATIENCES: [Duration; 3] = [Duration::ZERO, Duration::from_millis(2), Duration::MAX];

pub struct Queries {
    file: Shared,
    family: LockFamily,
}

impl Queries {
    pub async fn new(program: &mut Program, dir: Ino) -> Result<Self, Errno> {
        let family = program.rng.pick(&[LockFamily::Range, LockFamily::Range, LockFamily::Flock]);
        Ok(Self { file: Shared::new(program, dir, &[UNIT]).await?, family })
    }

    /// False if another's lock is in the way.
    async fn lock(
        &self,
        program: &mut Program,
        handle: Handle,
        mode: LockMode,
    ) -> Result<bool, Errno> {
        let end = if self.family == LockFamily::Flock { u64::MAX } else { UNIT as u64 - 1 };
        let lock = Lock { family: self.family, owner: handle.0, pid: 1, mode, start: 0, end };
        let patience =
            if mode == LockMode::Unlock { Duration::ZERO } else { program.rng.pick(&PATIENCES) };
        match program.mount.lock(handle, lock, patience).await {
            Err(Errno::AGAIN | Errno::INTR) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    async fn query(&self, program: &mut Program, handle: Handle) -> Result<(), Errno> {
        if !self.lock(program, handle, LockMode::Shared).await? {
            return Ok(());
        }
        let (start, first) = (program.now(), program.mount.read(handle, 0, UNIT as u32).await?);
        if program.rng.chance(0.1) {
            program.think().await;
        }
        let second = program.mount.read(handle, 0, UNIT as u32).await?;
        self.lock(program, handle, LockMode::Unlock).await?;
        let event = program.event(start, [first, second], &Ok(()));
        program.cluster.history.locked_reads.borrow_mut().push(event);
        Ok(())
    }

    async fn update(&self, program: &mut Program, handle: Handle) -> Result<(), Errno> {
        if !self.lock(program, handle, LockMode::Exclusive).await? {
            return Ok(());
        }
        let (start, id) = (program.now(), program.number());
        let written = program.mount.write(self.file.ino, handle, 0, cells::fill(id, UNIT, 1)).await;
        let place = self.file.record(program, start, FileOp::Write { cells: 0..1, id }, &written);
        written?;
        self.lock(program, handle, LockMode::Unlock).await?;
        self.file.mark_saved(program, [place]);
        Ok(())
    }
}

impl Workload for Queries {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            let writes = !program.only_watches && program.rng.chance(0.15);
            let handle = program.mount.open(self.file.ino, writes).await?;
            let used = async {
                if writes {
                    return self.update(program, handle).await;
                }
                for _ in 0..program.rng.within(1..30) {
                    self.query(program, handle).await?;
                }
                Ok(())
            };
            used.await.and(program.mount.close(handle).await)
        })
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(self.file.audit(program))
    }
}
