//! The births of the living processes and of their forebears, in memory and in a file.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use baton_fuse_sys::{
    forks::Forks,
    processes::{self, Process},
    survey::survey,
};
use baton_host::{Map, Set};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A longer line is cut, so that a program that keeps forking and exiting fills no memory.
pub const GENERATIONS_MAX: usize = 1024;
/// The dead are dropped after this many births, or as many as are on record if that is more.
const TIDY_AFTER: usize = 4096;

/// What is known of a birth's parent. The numbers are those in the file.
#[derive(Clone, Copy)]
pub enum Witness {
    /// It is only the one that the process had when it was first seen.
    None = 0,
    /// It has made the process.
    Creator = 1,
    /// It or any of its children has.
    Parent = 2,
}

pub struct Birth {
    pub pid: u32,
    /// A time at which the process had this number, and no earlier than its start.
    pub at: u64,
    /// `None` if that is not known.
    pub parent: Option<Arc<Birth>>,
    pub witness: Witness,
    generation: usize,
}

impl Birth {
    pub fn new(pid: u32, at: u64, parent: Option<Arc<Self>>, witness: Witness) -> Arc<Self> {
        let parent = parent.filter(|it| it.generation < GENERATIONS_MAX);
        let generation = parent.as_ref().map_or(0, |it| it.generation + 1);
        Arc::new(Self { pid, at, parent, witness, generation })
    }

    /// False for a later process with the same number.
    pub fn is_of(&self, process: Process) -> bool {
        self.pid == process.pid && self.at >= process.start
    }
}

/// A birth in the file. Its parent is the last one before it with that number.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    pid: u32,
    parent: u32,
    at: u64,
    witness: u64,
}

impl Entry {
    fn of(birth: &Birth) -> Self {
        let parent = birth.parent.as_ref().map_or(0, |it| it.pid);
        Self { pid: birth.pid, parent, at: birth.at, witness: birth.witness as u64 }
    }
}

#[derive(Default)]
pub struct Record {
    /// The last process known to have each number.
    latest: Map<u32, Arc<Birth>>,
    /// Whether every process that was alive at the last event is in there.
    is_whole: bool,
    place: Option<PathBuf>,
    /// It is closed at the first error, since a file that ends early is still true.
    file: Option<File>,
    /// How many more births there may be before the dead are dropped.
    room: usize,
}

impl Record {
    pub fn load(path: &Path) -> Self {
        let (mut record, bytes) = (Self::default(), fs::read(path).unwrap_or_default());
        let entries = bytes.chunks(size_of::<Entry>()).flat_map(Entry::read_from_bytes);
        entries.for_each(|entry| record.enter(&entry));
        record
    }

    pub fn birth_of(&self, process: Process) -> Option<Arc<Birth>> {
        self.latest.get(&process.pid).filter(|it| it.is_of(process)).cloned()
    }

    /// No process that now has this number had a child before then.
    pub fn childless_until(&self, pid: u32) -> Option<u64> {
        self.latest.get(&pid).map(|birth| birth.at)
    }

    fn enter(&mut self, entry: &Entry) {
        let parent = self.latest.get(&entry.parent).cloned();
        let witness =
            [Witness::Creator, Witness::Parent].into_iter().find(|it| *it as u64 == entry.witness);
        let birth = Birth::new(entry.pid, entry.at, parent, witness.unwrap_or(Witness::None));
        self.latest.insert(entry.pid, birth);
    }

    pub fn catch_up(&mut self, forks: &Forks, new_place: Option<PathBuf>) {
        let must_rewrite = new_place.is_some() || self.room == 0;
        self.place = new_place.or(self.place.take());
        // Whoever is not listed has ended or is not born yet, so the events that follow name it last.
        let living = (self.is_whole && self.room == 0).then(processes::all).and_then(Result::ok);
        let born = if self.is_whole { self.read(forks) } else { Vec::new() };
        if let Some(living) = living {
            let living: Set<_> = living.into_iter().chain(born).collect();
            self.latest.retain(|pid, _| living.contains(pid));
        }
        // An event names its parent by number, so none is read until the numbers are right again.
        let is_mended = !self.is_whole && self.take_census().is_ok();
        if must_rewrite || is_mended {
            self.room = self.latest.len().max(TIDY_AFTER);
            self.file = self.rewrite();
        }
        if is_mended {
            self.is_whole = true;
            self.read(forks);
        }
    }

    /// Gives the processes that have been born.
    fn read(&mut self, forks: &Forks) -> Vec<u32> {
        let witness =
            if forks.knows_creators() { Witness::Creator } else { Witness::Parent } as u64;
        let (forks, has_overflowed) = forks.drain();
        let entries: Vec<_> = (forks.iter())
            .map(|it| Entry { pid: it.child, parent: it.parent, at: it.at, witness })
            .collect();
        entries.iter().for_each(|entry| self.enter(entry));
        self.file.take_if(|file| file.write_all(entries.as_bytes()).is_err());
        self.room = self.room.saturating_sub(entries.len());
        self.is_whole &= !has_overflowed;
        forks.iter().map(|it| it.child).collect()
    }

    /// Drops those that have ended, and enters those whose births were missed. One that is stuck is left
    /// out, which leaves its children in doubt.
    fn take_census(&mut self) -> io::Result<()> {
        let all = survey(processes::all()?, |process| Process::and_parent(process).ok())?;
        let all = all.iter().filter_map(|(_, found)| *found.get()?);
        let mut found: Map<_, _> = all.map(|it| (it.0.pid, it)).collect();
        self.latest.retain(|pid, birth| found.get(pid).is_some_and(|it| birth.is_of(it.0)));
        found.retain(|pid, _| !self.latest.contains_key(pid));
        for mut pid in found.keys().copied().collect::<Vec<_>>() {
            let mut line = Vec::new();
            while let Some((process, parent)) = found.remove(&pid) {
                line.push(Entry { pid, parent, at: process.start, witness: Witness::None as u64 });
                pid = parent;
            }
            line.iter().rev().for_each(|entry| self.enter(entry));
        }
        Ok(())
    }

    fn rewrite(&self) -> Option<File> {
        let place = self.place.as_ref()?;
        let (mut seen, mut births) = (Set::default(), Vec::new());
        for birth in self.latest.values() {
            let line = std::iter::successors(Some(birth), |it| it.parent.as_ref());
            let first = births.len();
            births.extend(line.take_while(|it| seen.insert(Arc::as_ptr(it))));
            births[first..].reverse();
        }
        // Each must come after its parent, and before the next process with the parent's number.
        let mut times = Map::default();
        for birth in &births {
            let parent = birth.parent.as_ref().map_or(0, |it| times[&Arc::as_ptr(it)]);
            times.insert(Arc::as_ptr(birth), birth.at.max(parent));
        }
        births.sort_by_key(|birth| times[&Arc::as_ptr(birth)]);
        let entries: Vec<_> = births.into_iter().map(|birth| Entry::of(birth)).collect();

        let draft = place.with_extension("new");
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&draft)
            .ok()?;
        file.write_all(entries.as_bytes()).and_then(|()| fs::rename(draft, place)).ok()?;
        Some(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_keeps_a_dead_parent_apart_from_a_later_process_with_its_number() {
        let dir = tempfile::tempdir().unwrap();
        let place = dir.path().join("births");
        let mut record = Record { place: Some(place.clone()), ..Record::default() };
        for (pid, parent, at) in
            [(1, 0, 0), (9, 1, 5), (3, 9, 6), (4, 3, 6), (3, 1, 70), (2, 3, 70)]
        {
            record.enter(&Entry { pid, parent, at, witness: 1 });
        }
        record.rewrite().unwrap().write_all(b"torn").unwrap();
        let record = Record::load(&place);
        let line = |pid, start| -> Vec<_> {
            let birth = record.birth_of(Process { pid, start });
            std::iter::successors(birth, |it| it.parent.clone()).map(|it| it.pid).collect()
        };
        assert_eq!(line(4, 6), [4, 3, 9, 1]);
        assert_eq!(line(2, 70), [2, 3, 1]);
        assert_eq!(line(4, 80), [0; 0]);
    }
}
