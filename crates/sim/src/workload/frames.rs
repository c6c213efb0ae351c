//! Files that are written once, published by a rename, read elsewhere, and unlinked while open.

use std::{cell::RefCell, time::Duration};

use baton_client::Handle;
use baton_wire::{
    Errno, Ino,
    fs::{Kind, Name, RenameMode},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, failure};
use crate::{cells, history::FrameOp, name};

const LINGER: Duration = Duration::from_secs(6);
pub const UNIT: usize = 6000;
/// In cells: empty, kept in the shard, and stored in a chunk.
const SIZES: [usize; 5] = [0, 1, 3, 4, 7];

pub struct Frames {
    /// Frames are written in either, and published in `out`.
    scratch: Ino,
    out: Ino,
    begun: RefCell<Vec<u32>>,
}

fn final_name(frame: u32) -> Name {
    name(&format!("{frame}.exr"))
}

fn record<T>(
    program: &Program,
    start: Duration,
    op: FrameOp,
    outcome: Result<T, Errno>,
) -> Result<(), Errno> {
    program.cluster.history.frames.borrow_mut().push(program.event(start, op, &outcome));
    failure(outcome)
}

impl Frames {
    pub async fn new(program: &mut Program, scratch: Ino) -> Result<Self, Errno> {
        let out = program.make(scratch, "out", Kind::Dir).await?;
        Ok(Self { scratch, out, begun: RefCell::default() })
    }

    async fn publish(&self, program: &mut Program) -> Result<(), Errno> {
        let (frame, cells, start) = (program.number(), program.rng.pick(&SIZES), program.now());
        let dir = program.rng.pick(&[self.out, self.out, self.scratch]);
        let (temporary, mount) = (name(&format!("{frame}.tmp")), &program.mount);
        self.begun.borrow_mut().push(frame);
        let outcome = async {
            mount.put(dir, &temporary, frame, cells::fill(frame, UNIT, cells)).await?;
            mount
                .rename((dir, &temporary), (self.out, &final_name(frame)), RenameMode::Replace)
                .await
        };
        record(program, start, FrameOp::Publish { frame, cells }, outcome.await)
    }

    /// Reads the frame if it is there. With `linger`, it leaves time between opening and reading.
    async fn fetch(&self, program: &mut Program, frame: u32, linger: bool) -> Result<(), Errno> {
        let start = program.now();
        let handle = match self.open(program, frame).await {
            Ok(Some(handle)) => handle,
            other => return record(program, start, FrameOp::Fetch { frame, cells: None }, other),
        };
        if linger {
            program.think().await;
            // Long enough for an unlinked file to be reclaimed, if nobody knew that it was open.
            let long = if program.rng.chance(0.03) { LINGER } else { Duration::ZERO };
            program.cluster.world.sleep(long).await;
        }
        let outcome = program.mount.read(handle, 0, u32::MAX).await;
        let cells = outcome.as_ref().map_or(Vec::new(), |bytes| cells::parse(bytes, UNIT));
        let op = match linger {
            true => FrameOp::ReadOpen { frame, cells },
            false => FrameOp::Fetch { frame, cells: Some(cells) },
        };
        record(program, start, op, outcome).and(program.mount.close(handle).await)
    }

    async fn open(&self, program: &Program, frame: u32) -> Result<Option<Handle>, Errno> {
        match program.mount.lookup(self.out, &final_name(frame)).await? {
            Some(ino) => program.mount.open(ino, false).await.map(Some),
            None => Ok(None),
        }
    }

    async fn retire(&self, program: &Program, frame: u32) -> Result<(), Errno> {
        let start = program.now();
        let outcome = program.mount.remove(self.out, &final_name(frame), false).await;
        record(program, start, FrameOp::Retire { frame }, outcome)
    }
}

impl Workload for Frames {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let age = program.rng.below(8) >> program.rng.below(3);
        let frame = self.begun.borrow().iter().rev().nth(age as usize).copied();
        match (program.rng.below(10), frame) {
            (0..3, Some(frame)) => Box::pin(self.fetch(program, frame, false)),
            (3..5, Some(frame)) => Box::pin(self.fetch(program, frame, true)),
            (_, frame) if program.only_watches => {
                Box::pin(self.fetch(program, frame.unwrap_or(0), false))
            }
            (5 | 6, Some(frame)) => Box::pin(self.retire(program, frame)),
            _ => Box::pin(self.publish(program)),
        }
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let frames = self.begun.borrow().clone();
        Box::pin(async move {
            for frame in frames {
                self.fetch(program, frame, false).await?;
            }
            Ok(())
        })
    }
}
