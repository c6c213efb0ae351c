//! `stripes`: the ranks of a simulation keep one file open, and each writes only its own part of it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use super::{PerThread, Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, During};

const FILE: &str = "volume";
const BLOCK: usize = 8192;
const PART: usize = 16 * BLOCK;

/// Each thread's descriptor, and the task that last wrote its part.
pub struct Stripes(PerThread<(File, u64)>);

impl Stripes {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.write_new(&farm.path(0, FILE), &vec![0; PART * farm.workers()])?;
        Ok(Self(PerThread::new(farm)))
    }
}

impl Workload for Stripes {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let path = farm.path(worker.mount, FILE);
        let open = || Ok((File::options().write(true).open(&path).during("open", &path)?, 0));
        self.0.with(worker.id, open, |(file, last)| {
            let bytes = farm.content("part", worker.serial()).bytes(0, PART);
            for (offset, block) in (worker.id * PART..).step_by(BLOCK).zip(bytes.chunks(BLOCK)) {
                file.write_all_at(block, offset as u64).during("write", &path)?;
            }
            *last = worker.serial();
            farm.sync(file, &path)
        })
    }

    fn audit(&self, farm: &Farm) {
        let close = |worker| {
            let (file, last) = self.0.take(worker)?;
            let closed = farm.close(file, &farm.path(worker % farm.mounts(), FILE));
            closed
                .map_err(|flaw| farm.note(worker % farm.mounts(), flaw))
                .ok()
                .map(|()| (worker, last))
        };
        farm.check_elsewhere((0..farm.workers()).filter_map(close), |mount, worker, last| {
            let (path, mut part) = (farm.path(mount, FILE), vec![0; PART]);
            let file = File::open(&path).during("open", &path)?;
            file.read_exact_at(&mut part, (worker * PART) as u64).during("read", &path)?;
            farm.content("part", last).check(&path, 0, &part)
        });
    }
}
