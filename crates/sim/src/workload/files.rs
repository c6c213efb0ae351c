//! Files that several nodes write, truncate, append to and read, with no locks.

use std::time::Duration;

use baton_client::Handle;
use baton_wire::{Errno, Ino, fs::Kind};
use futures::future::LocalBoxFuture;

use super::{Program, Workload};
use crate::{
    cells,
    history::FileEvent,
    model::{
        Model,
        file::{File, FileOp},
    },
};

/// Cell sizes on both sides of the limit for data that is kept in the shard.
const UNITS: [usize; 4] = [8, 700, 6000, 17_000];
/// Appended files grow, and every read takes all of one.
const APPEND_UNITS: [usize; 4] = [8, 200, 1500, 5000];
const CELLS: u64 = 4;

/// A file made of cells.
#[derive(Clone, Copy)]
pub struct Shared {
    pub ino: Ino,
    pub unit: usize,
}

impl Shared {
    pub async fn new(program: &mut Program, dir: Ino, units: &[usize]) -> Result<Self, Errno> {
        let ino = program.make(dir, &program.number().to_string(), Kind::File).await?;
        let unit = program.rng.pick(units);
        program.cluster.history.units.borrow_mut().insert(ino, unit);
        Ok(Self { ino, unit })
    }

    pub fn offset(self, cell: usize) -> u64 {
        (cell * self.unit) as u64
    }

    /// Gives the event's place in the file's history.
    pub fn record<T>(
        self,
        program: &Program,
        start: Duration,
        op: FileOp,
        outcome: &Result<T, Errno>,
    ) -> usize {
        let mut files = program.cluster.history.files.borrow_mut();
        let events = files.entry(self.ino).or_default();
        events.push(FileEvent { event: program.event(start, op, outcome), saved: None });
        events.len() - 1
    }

    pub fn mark_saved(self, program: &Program, places: impl IntoIterator<Item = usize>) {
        let mut files = program.cluster.history.files.borrow_mut();
        let events = files.entry(self.ino).or_default();
        places.into_iter().for_each(|place| events[place].saved = Some(program.now()));
    }

    pub async fn read(self, program: &Program, handle: Handle) -> Result<(), Errno> {
        let start = program.now();
        let outcome = program.mount.read(handle, 0, u32::MAX).await;
        let row = outcome.as_ref().map_or(Vec::new(), |bytes| cells::parse(bytes, self.unit));
        self.record(program, start, FileOp::Read(row), &outcome);
        outcome.map(drop)
    }

    pub async fn stat(self, program: &Program) -> Result<(), Errno> {
        let start = program.now();
        let outcome = program.mount.stat(self.ino).await;
        let len = outcome.map_or(0, |attr| (attr.size as usize).div_ceil(self.unit));
        self.record(program, start, FileOp::Size(len), &outcome);
        outcome.map(drop)
    }

    pub async fn audit(self, program: &Program) -> Result<(), Errno> {
        self.stat(program).await?;
        let handle = program.mount.open(self.ino, false).await?;
        self.read(program, handle).await.and(program.mount.close(handle).await)
    }

    /// Gives the change's place in the history if it is only buffered so far.
    async fn change(
        self,
        program: &Program,
        handle: Handle,
        mut op: FileOp,
    ) -> Result<Option<usize>, Errno> {
        let (start, mount, ino) = (program.now(), &program.mount, self.ino);
        let outcome = match &mut op {
            FileOp::Write { cells, id } => {
                let data = cells::fill(*id, self.unit, cells.len());
                mount.write(ino, handle, self.offset(cells.start), data).await
            }
            FileOp::Append { id, at } => {
                let offset = mount.append(ino, handle, cells::fill(*id, self.unit, 1)).await;
                offset.map(|offset| *at = Some((offset as usize).div_ceil(self.unit)))
            }
            FileOp::Punch { cells } => {
                mount.punch(ino, handle, self.offset(cells.start), self.offset(cells.end)).await
            }
            FileOp::Truncate { len } => mount.truncate(ino, self.offset(*len)).await,
            _ => unreachable!("only changes come here"),
        };
        let is_durable = matches!(op, FileOp::Truncate { .. });
        let place = self.record(program, start, op, &outcome);
        outcome?;
        self.mark_saved(program, is_durable.then_some(place));
        Ok((!is_durable).then_some(place))
    }
}

pub struct Sharing {
    files: Vec<Shared>,
    appends: bool,
}

impl Sharing {
    pub async fn new(program: &mut Program, dir: Ino, appends: bool) -> Result<Self, Errno> {
        let mut files = Vec::new();
        for _ in 0..program.rng.within(1..if appends { 3 } else { 7 }) {
            files.push(
                Shared::new(program, dir, if appends { &APPEND_UNITS } else { &UNITS }).await?,
            );
        }
        Ok(Self { files, appends })
    }

    fn choose(&self, program: &mut Program) -> FileOp {
        let first = program.rng.below(CELLS);
        let cells = first as usize..program.rng.within(first + 1..CELLS + 1) as usize;
        match program.rng.below(20) {
            0..4 => FileOp::Read(Vec::new()),
            _ if self.appends => FileOp::Append { id: program.number(), at: None },
            4 => FileOp::Append { id: program.number(), at: None },
            5 | 6 => FileOp::Truncate { len: cells.start },
            7 => FileOp::Punch { cells },
            _ => FileOp::Write { cells, id: program.number() },
        }
    }

    /// Opens the file, changes it a few times with pauses between, and closes it.
    async fn edit(&self, program: &mut Program, file: Shared) -> Result<(), Errno> {
        let handle = program.mount.open(file.ino, true).await?;
        let mut unsaved = Vec::new();
        let edited = async {
            for _ in 0..program.rng.within(1..4) {
                match self.choose(program) {
                    op if File::only_observes(&op) => file.read(program, handle).await?,
                    op => unsaved.extend(file.change(program, handle, op).await?),
                }
                if program.rng.chance(0.15) {
                    // Like Linux, a file system need report a lost write only once.
                    let syncing = std::mem::take(&mut unsaved);
                    program.mount.sync(handle).await?;
                    file.mark_saved(program, syncing);
                }
                program.think().await;
            }
            Ok(())
        };
        let outcome = edited.await.and(program.mount.close(handle).await);
        outcome.map(|()| file.mark_saved(program, unsaved))
    }

    async fn watch(&self, program: &mut Program, file: Shared) -> Result<(), Errno> {
        let handle = program.mount.open(file.ino, false).await?;
        let watched = async {
            file.read(program, handle).await?;
            program.think().await;
            file.read(program, handle).await
        };
        watched.await.and(program.mount.close(handle).await)
    }
}

impl Workload for Sharing {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let file = program.rng.pick(&self.files);
        match program.rng.below(10) {
            0..4 if !program.only_watches => Box::pin(self.edit(program, file)),
            0..7 => Box::pin(self.watch(program, file)),
            _ => Box::pin(file.stat(program)),
        }
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            for file in &self.files {
                file.audit(program).await?;
            }
            Ok(())
        })
    }
}
