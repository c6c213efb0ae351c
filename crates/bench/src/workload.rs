//! What a task is. Each workload sets up its files, runs tasks, and audits what they left behind.

mod assets;
mod bare;
mod cold;
mod commits;
mod copies;
mod frames;
mod handles;
mod hotdir;
mod image;
mod listing;
mod mapped;
mod passes;
mod pipeline;
mod publish;
mod python;
mod query;
mod reads;
mod render;
mod storm;
mod streams;
mod stripes;
mod tail;
mod textures;
mod tree;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};

use crate::Args;
use crate::farm::{Farm, lock};
use crate::flaw::Checked;
use crate::phases::Stopwatch;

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
    /// Write three images in place and log each with fsync; then tail another mount's log, read its images and list them.
    Passes,
    /// Race to claim an item of work by renaming it, read it, queue its successor and delete it.
    Pipeline,
    /// Make the calls of one query of a read-only SQLite database: four locks, three stats and two reads.
    Query,
    /// Write 16 blocks of 8 KiB into this thread's part of one file that all keep open.
    Stripes,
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
    /// As OpenImageIO and USD do: 32 threads open 20 assets and read tiles of 40 textures of 64 MiB.
    Textures,
    /// Read a block of 4 GiB of files, in random order. The run ends when each mount has read them all.
    Tiles,
    /// The same, but each thread reads a file of its own from start to end.
    Read,
    /// Write the next block of a file. The run ends when each mount has written and closed 4 GiB.
    Write,
    /// Make 100 reads of 4 KiB through a descriptor that stays open.
    Preads,
    /// Map a descriptor that stays open, and touch 100 of its pages.
    Faults,
    /// Open one shared file, append a record and close it.
    Append,
    /// Lock one shared counter, add one to it and unlock it.
    Locks,
    /// Change the time of an open file, which is one commit.
    Commit,
    /// The floor of a commit, for a local directory: two round trips over loopback and three syncs.
    Bare,
    /// Run `tar x` on an archive of 1,000 small files.
    Tar,
    /// Run `cp -a` on the same files.
    Cp,
    /// Run `rsync -a` on them.
    Rsync,
    /// Run `pip install` on a wheel of them.
    Pip,
}

impl Kind {
    /// The others keep what their mounts share inside the process.
    fn spans_machines(self) -> bool {
        use Kind::{Append, Cold, Fresh, Hotdir, Render, Scene, Shot, Skewed, Storm, Textures};
        matches!(
            self,
            Shot | Render | Cold | Skewed | Fresh | Storm | Scene | Hotdir | Textures | Append
        )
    }

    pub(crate) fn is_one_pass(self) -> bool {
        matches!(self, Self::Tiles | Self::Read | Self::Write)
    }
}

/// One thread on one mount.
pub struct Worker {
    pub id: usize,
    pub mount: usize,
    /// How many tasks it has run.
    pub task: u64,
    pub rng: fastrand::Rng,
    /// For a task that has phases.
    pub stopwatch: Stopwatch,
}

impl Worker {
    /// A number that no other task of this run has.
    pub fn serial(&self) -> u64 {
        (self.id as u64) << 32 | self.task
    }
}

/// What each thread keeps from one task to the next, such as an open file.
pub struct PerThread<T>(Vec<Mutex<Option<T>>>);

impl<T> PerThread<T> {
    fn new(farm: &Farm) -> Self {
        Self((0..farm.workers()).map(|_| Mutex::default()).collect())
    }

    fn take(&self, worker: usize) -> Option<T> {
        lock(&self.0[worker]).take()
    }

    /// After a flaw it is made afresh, since a handle may have failed for good.
    fn with(
        &self,
        worker: usize,
        make: impl FnOnce() -> Checked<T>,
        task: impl FnOnce(&mut T) -> Checked,
    ) -> Checked {
        let mut kept = self.take(worker).map_or_else(make, Ok)?;
        task(&mut kept)?;
        *lock(&self.0[worker]) = Some(kept);
        Ok(())
    }
}

pub trait Workload: Send + Sync {
    /// One timed task. It ends at its first flaw.
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked;

    /// Without `--rate`, a thread starts its next task once this says so.
    fn has_work(&self, _farm: &Farm, _mount: usize) -> bool {
        true
    }

    /// The measured time ends early once every thread has run this many.
    fn tasks_per_thread(&self) -> Option<u64> {
        None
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

/// Refuses an option that would be ignored, since the figures would pass for what they are not.
pub fn check_options(args: &Args) -> anyhow::Result<()> {
    let kind = args.workload;
    ensure!(
        args.machines == 1 || kind.spans_machines(),
        "this workload needs all its mounts on one machine"
    );
    for (option, given, applies) in [
        ("--block-kib", args.block_kib.is_some(), kind.is_one_pass()),
        ("--direct", args.direct, kind.is_one_pass()),
        ("--evict", args.evict, matches!(kind, Kind::Textures | Kind::Tiles | Kind::Read)),
        ("--flock", args.flock, matches!(kind, Kind::Write)),
        ("--beside-mapping", args.beside_mapping, matches!(kind, Kind::Write)),
        (
            "--set-up-through",
            args.set_up_through.is_some(),
            !matches!(kind, Kind::Tail | Kind::Write),
        ),
    ] {
        ensure!(!given || applies, "{option} does not apply to this workload");
    }
    Ok(())
}

pub fn prepare(args: &Args, farm: &Farm) -> anyhow::Result<Arc<dyn Workload>> {
    fn shared(workload: Checked<impl Workload + 'static>) -> anyhow::Result<Arc<dyn Workload>> {
        Ok(Arc::new(workload.context("setting up")?))
    }
    match args.workload {
        Kind::Shot => shared(render::Render::prepare(args, farm, render::SHOT)),
        Kind::Render => shared(render::Render::prepare(args, farm, render::RENDER)),
        Kind::Python => shared(python::Python::prepare(args, farm)),
        Kind::Mapped => shared(mapped::Mapped::prepare(args, farm)),
        Kind::Image => shared(image::Image::prepare(farm)),
        Kind::Tail => shared(tail::Tail::prepare(farm)),
        Kind::Passes => shared(passes::Passes::prepare(farm)),
        Kind::Pipeline => shared(pipeline::Pipeline::prepare(farm)),
        Kind::Query => shared(query::Query::prepare(farm)),
        Kind::Stripes => shared(stripes::Stripes::prepare(farm)),
        Kind::Publish => shared(publish::Publish::prepare(farm)),
        Kind::Listing => shared(listing::Listing::prepare(args, farm)),
        Kind::Tree => shared(Ok(tree::Tree::new(args))),
        Kind::Cold => shared(cold::Cold::prepare(args, farm)),
        Kind::Skewed => shared(reads::Skewed::prepare(args, farm)),
        Kind::Fresh => shared(reads::Fresh::prepare(args, farm)),
        Kind::Storm => shared(storm::Storm::prepare(args, farm, storm::STORM)),
        Kind::Scene => shared(storm::Storm::prepare(args, farm, storm::REPLACE)),
        Kind::Hotdir => shared(hotdir::Hotdir::prepare(args, farm)),
        Kind::Textures => shared(textures::Textures::prepare(args, farm)),
        Kind::Tiles | Kind::Read => shared(streams::Reads::prepare(args, farm)),
        Kind::Write => shared(streams::Writes::prepare(args, farm)),
        Kind::Preads | Kind::Faults => shared(handles::Handles::prepare(args, farm)),
        Kind::Append => shared(frames::Frames::prepare(farm).map(commits::Append)),
        Kind::Locks => shared(commits::Locks::prepare(farm)),
        Kind::Commit => shared(Ok(commits::Commit::new(farm))),
        Kind::Bare => shared(bare::Bare::prepare(farm)),
        Kind::Tar => shared(copies::Copies::prepare(args, farm, copies::TAR)),
        Kind::Cp => shared(copies::Copies::prepare(args, farm, copies::CP)),
        Kind::Rsync => shared(copies::Copies::prepare(args, farm, copies::RSYNC)),
        Kind::Pip => shared(copies::Copies::prepare(args, farm, copies::PIP)),
    }
}
