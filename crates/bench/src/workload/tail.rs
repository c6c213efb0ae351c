//! `tail`: a log stays open for writing on one mount and for reading on the next.
//!
//! A task lasts until the reader has the new line. The writer never closes the log, so without
//! `--fsync` no system promises when that will be: the wait is the measure, and only bad bytes are wrong.

use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use super::{Worker, Workload};
use crate::farm::{Farm, lock};
use crate::flaw::{Checked, During, Flaw};

const LINE: usize = 100;
const POLL: Duration = Duration::from_micros(500);
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Tail {
    logs: Vec<Mutex<Option<Log>>>,
}

struct Log {
    path: PathBuf,
    writer: File,
    reader: File,
}

impl Tail {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.make_dir(0, "logs")?;
        Ok(Self { logs: (0..farm.workers()).map(|_| Mutex::default()).collect() })
    }
}

impl Log {
    fn start(farm: &Farm, worker: &Worker) -> Checked<Self> {
        let name = format!("logs/{}.log", worker.serial());
        let (path, far_path) =
            (farm.path(worker.mount, &name), farm.path(farm.next_survivor(worker.mount), &name));
        let writer =
            File::options().append(true).create_new(true).open(&path).during("create", &path)?;
        let reader = File::open(&far_path).during("open", &far_path)?;
        Ok(Self { path, writer, reader })
    }

    fn follow(&mut self) -> Checked<[u8; LINE]> {
        let (mut line, mut filled, deadline) = ([0; LINE], 0, Instant::now() + PATIENCE);
        loop {
            filled += self.reader.read(&mut line[filled..]).during("read", &self.path)?;
            if filled == LINE {
                return Ok(line);
            }
            if Instant::now() > deadline {
                return Err(Flaw::failed("a line never arrived", self.path.display()));
            }
            thread::sleep(POLL);
        }
    }
}

impl Workload for Tail {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        // A log is put back only after a clean task, so a failure starts a new one.
        let open = lock(&self.logs[worker.id]).take();
        let mut log = open.map_or_else(|| Log::start(farm, worker), Ok)?;
        let content = farm.content("line", worker.serial());
        log.writer.write_all(&content.bytes(0, LINE)).during("write", &log.path)?;
        farm.sync(&log.writer, &log.path)?;
        let line = log.follow()?;
        content.check(&log.path, 0, &line)?;
        *lock(&self.logs[worker.id]) = Some(log);
        Ok(())
    }

    fn audit(&self, _farm: &Farm) {
        // Every line has been checked. Close the logs, so that they can be removed.
        self.logs.iter().for_each(|log| drop(lock(log).take()));
    }
}
