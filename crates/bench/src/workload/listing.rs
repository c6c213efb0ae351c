//! `listing`: `ls -l` of a huge directory that keeps growing.

use std::collections::HashSet;
use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use super::{Worker, Workload};
use crate::Args;
use crate::farm::{Farm, lock};
use crate::flaw::{Checked, During, require};

const ENTRIES: usize = 50_000;
const PERIOD: Duration = Duration::from_millis(10);
const DIR: &str = "frames";

pub struct Listing {
    initial: usize,
    /// The names whose creation has returned.
    created: Mutex<Vec<usize>>,
}

fn add(farm: &Farm, mount: usize, entry: usize) -> Checked {
    farm.write_new(&farm.path(mount, format!("{DIR}/{entry}")), &[])
}

impl Listing {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let initial = args.scaled(ENTRIES);
        farm.make_dir(0, DIR)?;
        farm.spread("creating entries", initial, |mount, entry| add(farm, mount, entry))?;
        Ok(Self { initial, created: Mutex::new((0..initial).collect()) })
    }
}

impl Workload for Listing {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let dir = farm.path(worker.mount, DIR);
        let created_before = lock(&self.created).clone();
        let mut listed = HashSet::with_capacity(created_before.len());
        for entry in fs::read_dir(&dir).during("opendir", &dir)? {
            let entry = entry.during("readdir", &dir)?;
            let (path, number) =
                (entry.path(), entry.file_name().to_string_lossy().parse::<usize>().ok());
            require(entry.metadata().during("stat", &path)?.len() == 0, "wrong size", &path)?;
            require(number.is_some(), "phantom file", &path)?;
            require(listed.insert(number), "name listed twice", &path)?;
        }
        require(
            created_before.iter().all(|&entry| listed.contains(&Some(entry))),
            "name not listed",
            &dir,
        )
    }

    fn background_period(&self) -> Option<Duration> {
        Some(PERIOD)
    }

    fn background(&self, farm: &Farm, mount: usize, round: u64) -> Checked {
        let entry = self.initial + round as usize;
        add(farm, mount, entry)?;
        lock(&self.created).push(entry);
        Ok(())
    }
}
