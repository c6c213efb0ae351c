//! `hotdir`: every thread creates small files in one large directory, while a few mounts list it.

use std::collections::HashSet;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, During, Flaw, require};

const ENTRIES: usize = 50_000;
const FILE_SIZE: usize = 4 << 10;
const LISTERS: usize = 4;
const DIR: &str = "frames";

pub struct Hotdir {
    initial: usize,
    /// For each thread, how many of its files have been saved. A failed one is tried again.
    saved: Vec<AtomicU64>,
}

fn name(worker: usize, file: u64) -> String {
    format!("{worker}.{file}.exr")
}

fn old_name(entry: usize) -> String {
    format!("old.{entry}.exr")
}

fn bytes(farm: &Farm, worker: usize, file: u64) -> Vec<u8> {
    farm.content("hotdir", (worker as u64) << 32 | file).bytes(0, FILE_SIZE)
}

impl Hotdir {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let initial = args.scaled(ENTRIES);
        farm.once(|| farm.make_dir(0, DIR))?;
        farm.spread("creating entries", initial, |mount, entry| {
            farm.write_new(&farm.path(mount, DIR).join(old_name(entry)), &[])
        })?;
        Ok(Self { initial, saved: (0..farm.workers()).map(|_| 0.into()).collect() })
    }

    fn saved(&self) -> Vec<(usize, u64)> {
        let counts = self.saved.iter().map(|count| count.load(SeqCst)).enumerate();
        counts.filter(|(_, count)| *count > 0).collect()
    }

    /// The listing must have the first entries and those that were `saved` before it, once each.
    fn list(&self, farm: &Farm, mount: usize, saved: &[(usize, u64)]) -> Checked {
        let (dir, mut listed) = (farm.path(mount, DIR), HashSet::new());
        for entry in fs::read_dir(&dir).during("opendir", &dir)? {
            let name = entry.during("readdir", &dir)?.file_name();
            require(listed.insert(name.to_string_lossy().into_owned()), "name listed twice", &dir)?;
        }
        let new = saved.iter().flat_map(|&(worker, n)| (0..n).map(move |file| name(worker, file)));
        match (0..self.initial).map(old_name).chain(new).find(|name| !listed.contains(name)) {
            Some(name) => Err(Flaw::wrong("name not listed", dir.join(name).display())),
            None => Ok(()),
        }
    }
}

fn read_back(farm: &Farm, mount: usize, worker: usize, file: u64) -> Checked {
    let path = farm.path(mount, DIR).join(name(worker, file));
    let data = fs::read(&path).during("read", &path)?;
    require(data == bytes(farm, worker, file), "corrupt data", &path)
}

impl Workload for Hotdir {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let file = self.saved[worker.id].load(SeqCst);
        let path = farm.path(worker.mount, DIR).join(name(worker.id, file));
        let created = fs::File::create(&path).during("create", &path)?;
        farm.write_and_close(created, &path, &bytes(farm, worker.id, file))?;
        self.saved[worker.id].store(file + 1, SeqCst);
        Ok(())
    }

    fn background_period(&self) -> Option<Duration> {
        Some(Duration::from_secs(1))
    }

    fn background_mounts(&self, farm: &Farm) -> Vec<usize> {
        (0..farm.mounts()).rev().step_by(farm.mounts().div_ceil(LISTERS)).collect()
    }

    fn background(&self, farm: &Farm, mount: usize, _round: u64) -> Checked {
        self.list(farm, mount, &self.saved())
    }

    fn audit(&self, farm: &Farm) {
        let audit = || {
            let saved = farm.crew.gather(self.saved())?.concat();
            if farm.crew.machine() == 0 {
                self.list(farm, farm.first_survivor(), &saved)?;
            }
            Ok(())
        };
        audit().unwrap_or_else(|flaw| farm.note_own(flaw));
        let newest = self.saved().into_iter().map(|(worker, count)| (worker, count - 1));
        farm.check_elsewhere(newest, |mount, worker, file| read_back(farm, mount, worker, file));
    }
}
