//! What a task is. Each workload sets up its files, runs tasks, and audits what they left behind.

mod assets;
mod frames;
mod image;
mod listing;
mod mapped;
mod publish;
mod python;
mod render;
mod tail;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;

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

    /// How often to call [`Self::background`], if at all.
    fn background_period(&self) -> Option<Duration> {
        None
    }

    /// Untimed work that disturbs the tasks, on one mount that is not a victim.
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
    }
}
