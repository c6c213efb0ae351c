//! `skewed` and `fresh`: nothing but reads, of popular files and of files that no cache has seen.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::assets::{Archive, Assets};
use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::Checked;

const FRESH_FILES: usize = 2000;
const FRESH_FILE_SIZE: usize = 1 << 20;

pub struct Skewed {
    assets: Assets,
    tasks: AtomicU64,
    bytes: AtomicU64,
}

impl Skewed {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        Ok(Self { assets: Assets::prepare(args, farm)?, tasks: 0.into(), bytes: 0.into() })
    }
}

impl Workload for Skewed {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let bytes = self.assets.read_texture(farm, worker)?;
        self.tasks.fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }

    /// They include the warm-up. Their ratio is the size of a task.
    fn notes(&self) -> BTreeMap<&'static str, u64> {
        [("files_read", self.tasks.load(Relaxed)), ("bytes_read", self.bytes.load(Relaxed))].into()
    }
}

pub struct Fresh(Archive);

impl Fresh {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        Archive::prepare(farm, args.scaled(FRESH_FILES), FRESH_FILE_SIZE).map(Self)
    }
}

impl Workload for Fresh {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        self.0.read_next(farm, worker.mount)
    }

    fn notes(&self) -> BTreeMap<&'static str, u64> {
        [("archive_reread", self.0.rereads())].into()
    }
}
