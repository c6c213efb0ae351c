//! `query`: the calls that SQLite makes for one query of a database with a rollback journal, which nobody writes.

use std::fs::{self, File};

use super::commits::set_lock;
use super::{PerThread, Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const DATABASE: &str = "assets.db";
const PAGE: usize = 4096;
const PAGES: usize = 256;
/// Where SQLite puts its locks, each as its start and length.
const PENDING: (i64, i64) = (1 << 30, 1);
const SHARED: (i64, i64) = ((1 << 30) + 2, 510);
const EVERYTHING: (i64, i64) = (0, 0);
/// The header's count of changes, and what follows it.
const COUNTER: std::ops::Range<usize> = 24..40;

pub struct Query(PerThread<File>);

impl Query {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        let bytes = farm.content("database", 0).bytes(0, PAGE * PAGES);
        farm.write_new(&farm.path(0, DATABASE), &bytes)?;
        Ok(Self(PerThread::new(farm)))
    }
}

impl Workload for Query {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (path, content) = (farm.path(worker.mount, DATABASE), farm.content("database", 0));
        let is_absent = |suffix| {
            let path = farm.path(worker.mount, format!("{DATABASE}-{suffix}"));
            require(!fs::exists(&path).during("stat", &path)?, "a name from nowhere", &path)
        };
        let (page, open) = (worker.rng.usize(..PAGES), || File::open(&path).during("open", &path));
        self.0.with(worker.id, open, |file| {
            set_lock(file, libc::F_RDLCK, PENDING).during("lock", &path)?;
            set_lock(file, libc::F_RDLCK, SHARED).during("lock", &path)?;
            set_lock(file, libc::F_UNLCK, PENDING).during("unlock", &path)?;
            is_absent("journal")?;
            content.read(file, &path, COUNTER.start, &mut [0; COUNTER.end - COUNTER.start])?;
            is_absent("wal")?;
            let size = file.metadata().during("stat", &path)?.len();
            require(size == (PAGE * PAGES) as u64, "wrong size", &path)?;
            content.read(file, &path, page * PAGE, &mut [0; PAGE])?;
            set_lock(file, libc::F_UNLCK, EVERYTHING).during("unlock", &path)
        })
    }

    fn audit(&self, farm: &Farm) {
        (0..farm.workers()).for_each(|worker| drop(self.0.take(worker)));
    }
}
