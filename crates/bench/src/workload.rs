//! What a task is. Each workload sets up its files, runs tasks, and audits what they left behind.

mod assets;
mod cold;
mod frames;
mod hotdir;
mod image;
mod listing;
mod mapped;
mod publish;
mod python;
mod reads;
mod render;
mod storm;
mod tail;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};

use crate::Args;
use crate::farm::Farm;
use crate::flaw::Checked;

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
pub enum Kind {
    /// The main job: 2,000 stats, a scene, 200 texture tiles, 20 cold files, a frame and its record.
    Shot,
    /// The short form of shot, which stresses the shared directory and the manifest.
    Render,
    /// Start python3 and import 100 modules through a search path of 30 directories.
    Python,
    /// Map a 64 MiB texture and read 64 unaligned pieces of it.
    Mapped,
    /// Write a 2 MiB image in small pieces, then seek back and fill in its header.
    Image,
    /// Write a line to an open log, and wait until another mount has read it.
    Tail,
    /// Read a release through a symlink that is being swapped to newly renamed directories.
    Publish,
    /// List and stat 50,000 entries while more are being added.
    Listing,
    /// Unpack a tree of 1,000 files, walk it from a second mount and remove it from a third.
    Tree,
    /// Stat one of a million small files, or one time in ten change its time.
    Cold,
    /// Read a whole texture, chosen by popularity.
    Skewed,
    /// Read a 1 MiB file that this mount has never touched.
    Fresh,
    /// Read a 4 MiB scene again each time that one node has changed 4 KiB of it.
    Storm,
    /// Read a 64 MB scene again each time that one node has replaced it.
    Scene,
    /// Create a 4 KiB file in one directory of 50,000 entries, which four mounts keep listing.
    Hotdir,
}

impl Kind {
    /// The others pass things between mounts inside the process.
    fn spans_machines(self) -> bool {
        use Kind::{Image, Listing, Mapped, Publish, Python, Tail, Tree};
        !matches!(self, Python | Mapped | Image | Tail | Publish | Listing | Tree)
    }
}

/// One thread on one mount.
pub struct Worker {
    pub id: usize,
    pub mount: usize,
    /// How many tasks it has run.
    pub task: u64,
    pub rng: fastrand::Rng,
}

impl Worker {
    /// A number that no other task of this run has.
    pub fn serial(&self) -> u64 {
        (self.id as u64) << 32 | self.task
    }
}

pub trait Workload: Send + Sync {
    /// One timed task. It ends at its first flaw.
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked;

    /// Without `--rate`, a thread starts its next task once this says so.
    fn has_work(&self, _farm: &Farm, _mount: usize) -> bool {
        true
    }

    /// How often to call [`Self::background`], if at all.
    fn background_period(&self) -> Option<Duration> {
        None
    }

    /// Where to call it. Victims are left out.
    fn background_mounts(&self, farm: &Farm) -> Vec<usize> {
        vec![farm.first_survivor()]
    }

    /// Work that disturbs the tasks, and is timed apart from them.
    fn background(&self, _farm: &Farm, _mount: usize, _round: u64) -> Checked {
        Ok(())
    }

    /// Checks afterwards that what was acknowledged is there, and notes flaws with the farm.
    fn audit(&self, _farm: &Farm) {}

    /// Counts that a reader needs in order to judge the figures.
    fn notes(&self) -> BTreeMap<&'static str, u64> {
        BTreeMap::new()
    }
}

pub fn prepare(args: &Args, farm: &Farm) -> anyhow::Result<Arc<dyn Workload>> {
    fn shared(workload: Checked<impl Workload + 'static>) -> anyhow::Result<Arc<dyn Workload>> {
        Ok(Arc::new(workload.context("setting up")?))
    }
    ensure!(
        args.machines == 1 || args.workload.spans_machines(),
        "this workload needs all its mounts on one machine"
    );
    match args.workload {
        Kind::Shot => shared(render::Render::prepare(args, farm, render::SHOT)),
        Kind::Render => shared(render::Render::prepare(args, farm, render::RENDER)),
        Kind::Python => shared(python::Python::prepare(args, farm)),
        Kind::Mapped => shared(mapped::Mapped::prepare(args, farm)),
        Kind::Image => shared(image::Image::prepare(farm)),
        Kind::Tail => shared(tail::Tail::prepare(farm)),
        Kind::Publish => shared(publish::Publish::prepare(farm)),
        Kind::Listing => shared(listing::Listing::prepare(args, farm)),
        Kind::Tree => shared(Ok(tree::Tree::new(args))),
        Kind::Cold => shared(cold::Cold::prepare(args, farm)),
        Kind::Skewed => shared(reads::Skewed::prepare(args, farm)),
        Kind::Fresh => shared(reads::Fresh::prepare(args, farm)),
        Kind::Storm => shared(storm::Storm::prepare(args, farm, storm::STORM)),
        Kind::Scene => shared(storm::Storm::prepare(args, farm, storm::REPLACE)),
        Kind::Hotdir => shared(hotdir::Hotdir::prepare(args, farm)),
    }
}
