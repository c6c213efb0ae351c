//! `storm` and `scene`: one node changes a file that every node has cached, and all read it again.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use super::{Worker, Workload};
use crate::Args;
use crate::content::{Content, UNIT};
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const SCENE: &str = "scene.usd";
/// The scene's number among the published files.
const FILE: usize = 0;
/// How much of the scene's start a change in place rewrites.
const PATCH: usize = 4 << 10;
const READ_SIZE: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Change {
    size: usize,
    in_place: bool,
    period: Duration,
}

pub const STORM: Change = Change { size: 4 << 20, in_place: true, period: Duration::from_secs(1) };
pub const REPLACE: Change =
    Change { size: 64_000_000, in_place: false, period: Duration::from_secs(15) };

pub struct Storm {
    change: Change,
    content: Content,
    /// For each mount, the latest version that it has begun to read.
    read: Vec<AtomicU64>,
}

impl Storm {
    pub fn prepare(args: &Args, farm: &Farm, change: Change) -> Checked<Self> {
        let change = Change { size: args.scaled(change.size).max(PATCH), ..change };
        let (content, read) = (farm.content("storm", 0), (0..farm.mounts()).map(|_| 0.into()));
        let storm = Self { change, content, read: read.collect() };
        farm.crew.expect_versions(FILE + 1);
        farm.once(|| farm.write_new(&farm.path(0, SCENE), &content.bytes(0, change.size)))?;
        farm.spread("caching the scene", farm.mounts(), |mount, _| storm.read(farm, mount))?;
        Ok(storm)
    }

    fn read(&self, farm: &Farm, mount: usize) -> Checked {
        let (path, mut buffer) = (farm.path(mount, SCENE), vec![0; READ_SIZE]);
        let patch = &mut buffer[..PATCH];
        let (file, allowed) = farm.crew.versions(FILE).around(|| {
            let file = File::open(&path).during("open", &path)?;
            file.read_exact_at(patch, 0).during("read", &path).map(|()| file)
        })?;
        self.content.check_mixed(&path, 0, patch, allowed)?;
        let rest = if self.change.in_place { 0 } else { Content::version_of(&patch[..UNIT]) };
        for offset in (PATCH..self.change.size).step_by(READ_SIZE) {
            let piece = &mut buffer[..READ_SIZE.min(self.change.size - offset)];
            file.read_exact_at(piece, offset as u64).during("read", &path)?;
            self.content.check_one_of(&path, offset, piece, rest..=rest)?;
        }
        let size = file.metadata().during("fstat", &path)?.len();
        require(size == self.change.size as u64, "wrong size", &path)
    }

    fn write(&self, farm: &Farm, path: &Path, version: u64) -> Checked {
        if self.change.in_place {
            let file = File::options().write(true).open(path).during("open", path)?;
            return farm.write_and_close(file, path, &self.content.bytes(version, PATCH));
        }
        let draft = path.with_extension(format!("draft{version}"));
        farm.write_new(&draft, &self.content.bytes(version, self.change.size))?;
        fs::rename(&draft, path).during("rename", &draft)
    }
}

impl Workload for Storm {
    fn has_work(&self, farm: &Farm, mount: usize) -> bool {
        let version = farm.crew.versions(FILE).published();
        self.read[mount].fetch_max(version, SeqCst) < version
    }

    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        self.read(farm, worker.mount)
    }

    fn background_period(&self) -> Option<Duration> {
        Some(self.change.period)
    }

    fn background(&self, farm: &Farm, mount: usize, _round: u64) -> Checked {
        farm.crew.publish(FILE, |version| self.write(farm, &farm.path(mount, SCENE), version))
    }
}
