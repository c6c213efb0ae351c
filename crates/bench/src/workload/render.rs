//! `shot` and `render`: a frame's worth of reading from the assets, then the frame and its record.

use std::collections::BTreeMap;
use std::time::Duration;

use super::assets::{Archive, Assets};
use super::frames::Frames;
use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::Checked;

/// How much one task reads.
pub struct Appetite {
    stats: usize,
    tiles: usize,
    cold_files: usize,
}

pub const SHOT: Appetite = Appetite { stats: 2000, tiles: 200, cold_files: 20 };
pub const RENDER: Appetite = Appetite { stats: 100, tiles: 20, cold_files: 0 };

/// Of every ten stats, this many are search-path misses.
const MISSES_IN_TEN: usize = 3;
/// The archive's size when no arrival rate says how much of it will be read.
const ARCHIVE_FILES: usize = 20_000;
const ARCHIVE_FILE_SIZE: usize = 32 << 10;

pub struct Render {
    appetite: Appetite,
    assets: Assets,
    archive: Archive,
    frames: Frames,
}

impl Render {
    pub fn prepare(args: &Args, farm: &Farm, appetite: Appetite) -> Checked<Self> {
        let archive_files = match args.rate {
            _ if appetite.cold_files == 0 => 0,
            None => args.scaled(ARCHIVE_FILES),
            Some(rate) => {
                // A mount cannot use the share of the archive that it wrote itself.
                let tasks = rate * (args.warming() + args.measured()).as_secs_f64();
                (tasks as usize / (farm.mounts() - 1).max(1) + 2) * appetite.cold_files
            }
        };
        Ok(Self {
            appetite,
            assets: Assets::prepare(args, farm)?,
            archive: Archive::prepare(farm, archive_files, ARCHIVE_FILE_SIZE)?,
            frames: Frames::prepare(farm)?,
        })
    }
}

impl Workload for Render {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        worker.stopwatch.start();
        for stat in 0..self.appetite.stats {
            if stat % 10 < MISSES_IN_TEN {
                self.assets.stat_absent(farm, worker)?;
            } else {
                self.assets.stat(farm, worker)?;
            }
        }
        worker.stopwatch.lap("stats");
        self.assets.read_scene(farm, worker)?;
        worker.stopwatch.lap("scene");
        for _ in 0..self.appetite.tiles {
            self.assets.read_tile(farm, worker)?;
        }
        worker.stopwatch.lap("tiles");
        for _ in 0..self.appetite.cold_files {
            self.archive.read_next(farm, worker.mount)?;
        }
        worker.stopwatch.lap("cold files");
        self.frames.deliver(farm, worker)
    }

    fn background_period(&self) -> Option<Duration> {
        Some(Duration::from_secs(1))
    }

    fn background(&self, farm: &Farm, mount: usize, round: u64) -> Checked {
        self.assets.publish(farm, mount, round)
    }

    fn audit(&self, farm: &Farm) {
        self.frames.audit(farm);
    }

    fn notes(&self) -> BTreeMap<&'static str, u64> {
        [("archive_reread", self.archive.rereads())].into()
    }
}
