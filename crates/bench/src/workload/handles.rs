//! `preads` and `faults`: small reads of a cached file, through a descriptor that stays open.

use std::fs::File;

use super::{Kind, PerThread, Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, During};
use crate::mapping::Mapping;

const NAME: &str = "table";
const PAGE: usize = 4096;
const PAGES: usize = 16 << 10;
const READS: usize = 100;

pub struct Handles {
    pages: usize,
    mapped: bool,
    files: PerThread<File>,
}

impl Handles {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let (pages, mapped) = (args.scaled(PAGES), matches!(args.workload, Kind::Faults));
        farm.write_new(&farm.path(0, NAME), &farm.content(NAME, 0).bytes(0, pages * PAGE))?;
        Ok(Self { pages, mapped, files: PerThread::new(farm) })
    }
}

impl Workload for Handles {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (path, content) = (farm.path(worker.mount, NAME), farm.content(NAME, 0));
        let mut offsets = (0..READS).map(|_| worker.rng.usize(..self.pages) * PAGE);
        let open = || File::open(&path).during("open", &path);
        self.files.with(worker.id, open, |file| {
            if !self.mapped {
                return offsets.try_for_each(|at| content.read(file, &path, at, &mut [0; PAGE]));
            }
            let mapping = Mapping::shared(file, self.pages * PAGE).during("mmap", &path)?;
            offsets.try_for_each(|at| content.check(&path, at, &mapping.bytes()[at..at + PAGE]))
        })
    }
}
