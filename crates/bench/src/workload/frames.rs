//! What a render task writes: a frame in the one shared directory, and a record in the one manifest.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::path::Path;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use super::Worker;
use crate::content::{Content, UNIT};
use crate::farm::{Farm, files_below, lock};
use crate::flaw::{Checked, During, Flaw, require};

const FRAME_SIZE: usize = 1 << 20;
/// The directory holds about this many frames, shared evenly between the threads.
const FRAMES_KEPT: usize = 1024;
const READ_BACK_PER_THREAD: usize = 8;
const MANIFEST: &str = "manifest";

/// What one thread has been told. Frames and records go by their task's serial number.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Ledger {
    /// Frames that must be there, oldest first.
    frames: VecDeque<u64>,
    /// Frames whose writing or removal failed or has not returned: either name may exist, or neither.
    doubtful: HashSet<u64>,
    /// Each record that was sent, and whether it was acknowledged.
    records: HashMap<u64, bool>,
}

pub struct Frames {
    ledgers: Vec<Mutex<Ledger>>,
}

fn frame_path(serial: u64) -> String {
    format!("frames/{serial}.exr")
}

fn record(farm: &Farm, serial: u64) -> Vec<u8> {
    farm.content("record", 0).bytes(serial, UNIT)
}

impl Frames {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.once(|| {
            farm.make_dir(0, "frames")?;
            farm.write_new(&farm.path(0, MANIFEST), &[])
        })?;
        Ok(Self { ledgers: (0..farm.workers()).map(|_| Mutex::default()).collect() })
    }

    /// The ledger is never locked during a call, which on a victim might not return.
    pub fn deliver(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (ledger, serial) = (&self.ledgers[worker.id], worker.serial());
        let frame = farm.path(worker.mount, frame_path(serial));
        let draft = frame.with_extension("tmp");
        lock(ledger).doubtful.insert(serial);
        farm.write_new(&draft, &farm.content("frame", serial).bytes(0, FRAME_SIZE))?;
        worker.stopwatch.lap("frame");
        fs::rename(&draft, &frame).during("rename", &draft)?;
        lock(ledger).delivered(serial);
        worker.stopwatch.lap("rename");
        self.append(farm, worker)?;
        worker.stopwatch.lap("record");

        let surplus = lock(ledger).surplus(FRAMES_KEPT.div_ceil(farm.workers()));
        if let Some(oldest) = surplus {
            let old_frame = farm.path(worker.mount, frame_path(oldest));
            fs::remove_file(&old_frame).during("unlink", &old_frame)?;
            lock(ledger).doubtful.remove(&oldest);
        }
        worker.stopwatch.lap("unlink");
        Ok(())
    }

    pub fn append(&self, farm: &Farm, worker: &Worker) -> Checked {
        let (ledger, serial) = (&self.ledgers[worker.id], worker.serial());
        let manifest = farm.path(worker.mount, MANIFEST);
        let file = File::options().append(true).open(&manifest).during("open", &manifest)?;
        lock(ledger).records.insert(serial, false);
        farm.write_and_close(file, &manifest, &record(farm, serial))?;
        lock(ledger).records.insert(serial, true);
        Ok(())
    }

    pub fn audit(&self, farm: &Farm) {
        // A victim's last task may still be running, so hold its ledger still while we look.
        let ledgers: Vec<_> = self.ledgers.iter().map(lock).collect();
        let ours: Vec<_> = farm.local_workers().map(|worker| ledgers[worker].clone()).collect();
        match farm.crew.gather(ours) {
            Ok(all) if farm.crew.machine() == 0 => {
                let (all, auditor) = (all.concat(), farm.local_survivors().take(2).last());
                for audit in [audit_listing, audit_manifest] {
                    let audited = audit(farm, auditor.unwrap_or_default(), &all);
                    audited.unwrap_or_else(|flaw| farm.note_own(flaw));
                }
            }
            Ok(_) => {}
            Err(flaw) => farm.note_own(flaw),
        }
        let newest = ledgers.iter().enumerate().flat_map(|(worker, ledger)| {
            ledger.frames.iter().rev().take(READ_BACK_PER_THREAD).map(move |frame| (worker, *frame))
        });
        farm.check_elsewhere(newest, |mount, _, serial| read_back(farm, mount, serial));
    }
}

impl Ledger {
    fn delivered(&mut self, serial: u64) {
        self.doubtful.remove(&serial);
        self.frames.push_back(serial);
    }

    /// The oldest frame, if there are more than `share`. It is in doubt from now on.
    fn surplus(&mut self, share: usize) -> Option<u64> {
        let oldest = (self.frames.len() > share).then(|| self.frames.pop_front())??;
        self.doubtful.insert(oldest);
        Some(oldest)
    }
}

fn read_back(farm: &Farm, mount: usize, serial: u64) -> Checked {
    let path = farm.path(mount, frame_path(serial));
    let data = fs::read(&path).during("read", &path)?;
    require(data.len() == FRAME_SIZE, "wrong size", &path)?;
    farm.content("frame", serial).check(&path, 0, &data)
}

fn audit_listing(farm: &Farm, mount: usize, ledgers: &[Ledger]) -> Checked {
    let dir = farm.path(mount, "frames");
    let files = files_below(&dir).during("readdir", &dir)?;
    let mut unclaimed: HashSet<&Path> = files.iter().map(AsRef::as_ref).collect();
    require(unclaimed.len() == files.len(), "name listed twice", &dir)?;
    for ledger in ledgers {
        for frame in ledger.frames.iter().map(|&serial| farm.path(mount, frame_path(serial))) {
            if !unclaimed.remove(&*frame) {
                farm.note(mount, Flaw::wrong("lost frame", frame.display()));
            }
        }
        for frame in ledger.doubtful.iter().map(|&serial| farm.path(mount, frame_path(serial))) {
            unclaimed.remove(&*frame);
            unclaimed.remove(&*frame.with_extension("tmp"));
        }
    }
    unclaimed
        .into_iter()
        .for_each(|path| farm.note(mount, Flaw::wrong("phantom file", path.display())));
    Ok(())
}

fn audit_manifest(farm: &Farm, mount: usize, ledgers: &[Ledger]) -> Checked {
    let path = farm.path(mount, MANIFEST);
    let mut unseen: HashMap<u64, bool> =
        ledgers.iter().flat_map(|ledger| ledger.records.clone()).collect();
    for (index, seen) in fs::read(&path).during("read", &path)?.chunks(UNIT).enumerate() {
        let serial = Content::version_of(seen);
        if seen != record(farm, serial) {
            farm.note(mount, Flaw::wrong("corrupt record", format!("record {index}")));
        } else if unseen.remove(&serial).is_none() {
            farm.note(mount, Flaw::wrong("repeated record", format!("record {index}")));
        }
    }
    for (serial, _) in unseen.into_iter().filter(|&(_, acknowledged)| acknowledged) {
        farm.note(mount, Flaw::wrong("lost record", format!("task {serial}")));
    }
    Ok(())
}
