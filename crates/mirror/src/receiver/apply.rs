//! Takes the steps that a commit has written down. Each action can be repeated, wherever its phase was cut short.
//!
//! It deletes only a file that is as the mirror left it, and only an empty directory. All else goes to `kept`.
//! A file that loses its name waits in limbo, and is deleted only once every step has succeeded. After any fault, what
//! has no name left goes to `kept` too, since its successor may not be in place.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result};
use baton_wire::fs::{Kind, Name};
use rayon::prelude::*;
use redb::ReadableDatabase;
use rustix::{
    fs::{self, AtFlags, FallocateFlags, FileType, OFlags},
    io::Errno,
};

use super::{
    KEPT, THREADS, Vault,
    index::{STEPS, Stamp},
    plan::{Action, GIVING, Step, TAKING},
    room::{BLOCK, Room},
    stage::{PATCH, copy_range, hash_of, leave},
};
use crate::{
    dir::{Dir, below, dress, is_same_inode, shown, type_of},
    protocol::{Faults, Outcome, decode},
    record::{self, Attributes, Id},
};

/// Bounds the memory for a wave.
const STEPS_AT_ONCE: usize = 1024;
const MOVE_MIN: u64 = 64 << 10;
const ZEROS_LEN: usize = 1 << 20;

/// Changes the copy, and remembers what became of that.
pub struct Worker<'a> {
    vault: &'a Vault,
    time: String,
    faults: Mutex<Faults>,
    /// The index says that some step has failed, in this attempt or an earlier one.
    has_failed: AtomicBool,
    kept: AtomicU64,
    undressed: AtomicU64,
}

impl Vault {
    pub(super) fn apply(&self) -> Result<Outcome> {
        let progress = self.index.view()?.progress()?;
        let Some((first, time)) = progress.applying else { return Ok(Outcome::default()) };
        let worker = Worker::new(self, time.clone());
        worker.has_failed.store(progress.state.needs_audit, Ordering::Relaxed);
        for phase in first..=GIVING {
            if worker.take_steps(phase)? {
                self.sync()?;
            }
            if phase == GIVING && worker.has_failed.load(Ordering::Relaxed) {
                worker.keep_the_nameless()?;
                self.sync()?;
            }
            self.index.write(|change, progress| {
                progress.applying = (phase == TAKING).then(|| (GIVING, time.clone()));
                Ok(phase == GIVING && change.delete_table(STEPS)?)
            })?;
        }
        self.staging.clear()?;
        Ok(worker.into_outcome())
    }
}

impl<'a> Worker<'a> {
    pub(super) fn new(vault: &'a Vault, time: String) -> Self {
        let (faults, has_failed, kept, undressed) = Default::default();
        Self { vault, time, faults, has_failed, kept, undressed }
    }

    pub fn into_outcome(self) -> Outcome {
        let (faults, kept) = (self.faults.into_inner().unwrap(), self.kept.into_inner());
        Outcome {
            needs_audit: faults.count > 0,
            faults,
            kept: (kept > 0).then(|| (kept, format!("{KEPT}/{}", self.time))),
            undressed: self.undressed.into_inner(),
        }
    }

    /// Says whether there were any.
    fn take_steps(&self, phase: u8) -> Result<bool> {
        let steps = self.vault.index.0.begin_read()?.open_table(STEPS)?;
        let (mut batch, mut wave) = (Vec::<Step>::new(), 0);
        for entry in steps.range((phase, 0, 0)..(phase + 1, 0, 0))? {
            let (key, step) = entry?;
            if key.value().1 != wave || batch.len() == STEPS_AT_ONCE {
                self.take_batch(phase, &std::mem::take(&mut batch))?;
            }
            wave = key.value().1;
            batch.push(decode(step.value())?);
        }
        self.take_batch(phase, &batch)?;
        Ok(!batch.is_empty())
    }

    /// A fault is on the disk before any later wave begins, since another attempt may not come upon it.
    fn take_batch(&self, phase: u8, batch: &[Step]) -> Result<()> {
        batch.par_iter().try_for_each(|step| self.take_step(phase, step))?;
        if self.faults.lock().unwrap().count > 0 && !self.has_failed.swap(true, Ordering::Relaxed) {
            let note = |needs_audit: &mut bool| std::mem::replace(needs_audit, true);
            self.vault.index.write(|_, progress| Ok(note(&mut progress.state.needs_audit)))?;
        }
        Ok(())
    }

    /// Goes through all that the first phase has taken from the copy. Of several links, the last is kept.
    fn keep_the_nameless(&self) -> Result<()> {
        let (steps, staging) =
            (self.vault.index.0.begin_read()?.open_table(STEPS)?, &self.vault.staging);
        for entry in steps.range((TAKING, 0, 0)..(GIVING, 0, 0))? {
            let Step { way, actions, .. } = decode(entry?.1.value())?;
            for (name, action) in actions {
                let ((bucket, waiting), name) = match action {
                    Action::Hold(id) => (staging.slot(id, ""), name),
                    Action::Vacate { .. } => (staging.limbo(&way, &name), name),
                    Action::DropPacked { packed, .. } => {
                        (staging.limbo(&[], &name_of_runs(&packed)), name_of_runs(&packed))
                    }
                    _ => continue,
                };
                let Some(found) = bucket.stat(&waiting)? else { continue };
                let give = |kept: &Dir, new: &[u8]| bucket.rename(&waiting, kept, new);
                if found.st_nlink > 1 {
                    bucket.remove(&waiting)?;
                } else if let Err(error) = self.keep(&way, &name, give) {
                    self.judge(Err(error), || below(&way, &name))?;
                    leave(bucket, &waiting)?;
                }
            }
        }
        Ok(())
    }

    fn take_step(&self, phase: u8, Step { way, actions, attributes }: &Step) -> Result<()> {
        // A patch comes before its file's directory is in place.
        let is_patch = matches!(actions[..], [(_, Action::Patch { .. })]);
        let dir = match self.vault.claim.top.descend(if is_patch { &[] } else { way }) {
            // An earlier attempt has parked or removed it.
            Err(error) if phase == TAKING && error.kind() == ErrorKind::NotFound => return Ok(()),
            Err(error) => return self.judge(Err(error), || way.clone()),
            Ok(dir) => dir,
        };
        for (name, action) in actions {
            #[cfg(test)]
            if self.vault.refuses.get().is_some_and(|refuses| refuses(action)) {
                self.judge(Err(Errno::MLINK.into()), || below(way, name))?;
                continue;
            }
            #[cfg(test)]
            anyhow::ensure!(self.vault.fuse.fetch_sub(1, Ordering::Relaxed) > 0, "killed");
            self.judge(self.act(&dir, way, name, action), || below(way, name))?;
        }
        let dressed = attributes.as_ref().map_or(Ok(()), |it| self.dress(&dir.0, Kind::Dir, it));
        self.judge(dressed, || way.clone())
    }

    /// Trouble with the disk stops the steps, which are taken again later. Trouble with one name holds up no other.
    pub fn judge(&self, done: io::Result<()>, way: impl Fn() -> Vec<Name>) -> Result<()> {
        let Err(error) = done else { return Ok(()) };
        if matches!(
            Errno::from_io_error(&error),
            Some(Errno::NOSPC | Errno::DQUOT | Errno::IO | Errno::NOTCONN)
        ) {
            return Err(error).with_context(|| {
                format!("the copy is half updated until this is mended: {}", shown(&way()))
            });
        }
        self.faults.lock().unwrap().note(format!("{}: {error}", shown(&way())));
        Ok(())
    }

    fn act(&self, dir: &Dir, way: &[Name], entry: &Name, action: &Action) -> io::Result<()> {
        let (name, slot) = (&entry.0[..], |id: &Id| self.vault.staging.slot(*id, ""));
        match action {
            Action::Hold(id) => {
                let (bucket, slot) = slot(id);
                unless(
                    dir.link(name, bucket, &slot),
                    &[ErrorKind::NotFound, ErrorKind::AlreadyExists],
                )
            }
            Action::Vacate { stamp, keeps, unlinks } => match dir.stat(name)? {
                None => Ok(()),
                Some(found) if Stamp::of(&found) != *stamp => self.put_aside(dir, way, entry),
                Some(_) if *keeps && *unlinks => self.put_aside(dir, way, entry),
                Some(_) if *keeps => self.keep(way, entry, |kept, new| dir.link(name, kept, new)),
                Some(_) if *unlinks => {
                    let (bucket, limbo) = self.vault.staging.limbo(way, entry);
                    self.take_away(dir, name, (bucket, &limbo))
                }
                Some(_) => Ok(()),
            },
            Action::Park(id) => {
                let (bucket, slot) = slot(id);
                unless(dir.rename(name, bucket, &slot), &[ErrorKind::NotFound])
            }
            Action::RemoveDir => match fs::unlinkat(&dir.0, name, AtFlags::REMOVEDIR) {
                Ok(()) | Err(Errno::NOENT) => Ok(()),
                Err(Errno::NOTDIR) => self.put_aside(dir, way, entry),
                Err(Errno::NOTEMPTY | Errno::EXIST) => {
                    let (inner, way) = (dir.enter(name)?, below(way, entry));
                    inner.names()?.iter().try_for_each(|it| self.put_aside(&inner, &way, it))?;
                    Ok(fs::unlinkat(&dir.0, name, AtFlags::REMOVEDIR)?)
                }
                Err(error) => Err(error.into()),
            },
            Action::DropPacked { packed, keeps } => {
                let (all, name) = (&self.vault.packed, name_of_runs(packed));
                match *keeps && all.stat(packed.as_bytes())?.is_some() {
                    true => {
                        self.keep(way, &name, |kept, new| all.rename(packed.as_bytes(), kept, new))
                    }
                    false => {
                        let (bucket, limbo) = self.vault.staging.limbo(&[], &name);
                        let taken = self.take_away(all, packed.as_bytes(), (bucket, &limbo));
                        unless(taken, &[ErrorKind::NotFound])
                    }
                }
            }
            Action::Patch { id, data, holes, size, attributes } => {
                let ((bucket, slot), (_, patch)) = (slot(id), self.vault.staging.slot(*id, PATCH));
                if bucket.stat(&patch)?.is_none() {
                    return Ok(());
                }
                let (from, file) =
                    (bucket.file(&patch, OFlags::RDWR)?, bucket.file(&slot, OFlags::RDWR)?);
                holes.iter().try_for_each(|it| punch(&file, it))?;
                let free = Room::on(bucket).map_or(0, |it| it.0.bytes);
                let most = (free / (2 * THREADS as u64)).max(MOVE_MIN);
                move_ranges(&from, &file, data, most)?;
                file.set_len(*size)?;
                self.dress(&file, Kind::File, attributes)?;
                file.sync_all()?;
                bucket.remove(&patch)
            }
            Action::MakeDir => {
                if dir.stat(name)?.is_some_and(|it| type_of(&it) != FileType::Directory) {
                    self.put_aside(dir, way, entry)?;
                }
                dir.make(name).map(drop)
            }
            Action::Unpark(id) => self.place(dir, way, entry, *id, true, false),
            Action::Place { id, is_only_name, replaces } => {
                self.place(dir, way, entry, *id, *is_only_name, *replaces)
            }
            Action::Dress(attributes) => {
                self.dress(&dir.file(name, OFlags::RDONLY)?, Kind::File, attributes)
            }
        }
    }

    /// A name in limbo takes room, and only deletions can free a full disk. A file that lives on has a link in its slot
    /// by now, unless a step has failed.
    fn take_away(&self, dir: &Dir, name: &[u8], (bucket, limbo): (&Dir, &[u8])) -> io::Result<()> {
        dir.rename(name, bucket, limbo).or_else(|error| {
            let is_full = matches!(Errno::from_io_error(&error), Some(Errno::NOSPC | Errno::DQUOT));
            if is_full && !self.has_failed.load(Ordering::Relaxed) {
                dir.remove(name)
            } else {
                Err(error)
            }
        })
    }

    fn place(
        &self,
        dir: &Dir,
        way: &[Name],
        name: &Name,
        id: Id,
        is_only_name: bool,
        replaces: bool,
    ) -> io::Result<()> {
        let (bucket, slot) = self.vault.staging.slot(id, "");
        if let Some(found) = dir.stat(&name.0)? {
            match bucket.stat(&slot)? {
                Some(waiting) if !is_same_inode(&waiting, &found) => {}
                // An earlier attempt has put it there.
                _ => return Ok(()),
            }
            // After a fault, the file that is there may have been neither held nor kept.
            if !replaces || self.has_failed.load(Ordering::Relaxed) {
                self.put_aside(dir, way, name)?;
            }
        }
        if !is_only_name {
            // One that was left behind would pass for a name in the copy, so the next attempt must find it.
            let (_, spare) = self.vault.staging.slot(id, &format!(".{:x}", hash_of(way, name)));
            unless(bucket.link(&slot, bucket, &spare), &[ErrorKind::AlreadyExists])?;
            return bucket.rename(&spare, dir, &name.0).or_else(|error| {
                bucket.remove(&spare)?;
                Err(error)
            });
        }
        bucket.rename(&slot, dir, &name.0)
    }

    pub fn dress(
        &self,
        inode: &impl std::os::fd::AsFd,
        kind: Kind,
        attributes: &Attributes,
    ) -> io::Result<()> {
        self.undressed.fetch_add((!dress(inode, kind, attributes)?).into(), Ordering::Relaxed);
        Ok(())
    }

    pub fn put_aside(&self, dir: &Dir, way: &[Name], name: &Name) -> io::Result<()> {
        self.keep(way, name, |kept, new| dir.rename(&name.0, kept, new))
    }

    /// It gets its path in the copy, in a directory with a further number if that is taken.
    fn keep(
        &self,
        way: &[Name],
        name: &Name,
        give: impl Fn(&Dir, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let all = self.vault.claim.top.make(KEPT.as_bytes())?;
        for attempt in 0.. {
            let suffix = if attempt == 0 { String::new() } else { format!(".{attempt}") };
            let top = all.make(format!("{}{suffix}", self.time).as_bytes())?;
            match top.make_all(way.get(1..).unwrap_or_default()) {
                Ok(kept) if kept.stat(&name.0)?.is_none() => {
                    give(&kept, &name.0)?;
                    break;
                }
                Err(error) if error.kind() != ErrorKind::NotADirectory => return Err(error),
                _ => {}
            }
        }
        self.kept.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

fn name_of_runs(packed: &str) -> Name {
    Name(format!("{packed}.packed").into())
}

fn unless(done: io::Result<()>, harmless: &[ErrorKind]) -> io::Result<()> {
    done.or_else(|error| if harmless.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

/// Copies from the end, and cuts the patch short each time that about `most` bytes are on the disk. So no more than
/// that is stored twice, and the patch's length tells a later attempt what is left.
fn move_ranges(patch: &File, file: &File, data: &[Range<u64>], most: u64) -> io::Result<()> {
    let done = patch.metadata()?.len()..u64::MAX;
    let left = record::without(data, &[done]);
    let mut twice = 0;
    for piece in Vec::from_iter(record::pieces(&left, most as usize)).into_iter().rev() {
        if twice > 0 && twice + (piece.end - piece.start) > most {
            file.sync_data()?;
            patch.set_len(piece.end)?;
            twice = 0;
        }
        twice += (piece.end - piece.start).next_multiple_of(BLOCK);
        copy_range(patch, file, piece)?;
    }
    Ok(())
}

fn punch(file: &File, range: &Range<u64>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match fs::fallocate(file, flags, range.start, range.end - range.start) {
        Err(Errno::OPNOTSUPP) => {
            let zeros = vec![0; ZEROS_LEN];
            record::pieces(std::slice::from_ref(range), ZEROS_LEN).try_for_each(|it| {
                file.write_all_at(&zeros[..(it.end - it.start) as usize], it.start)
            })
        }
        done => Ok(done?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_shrinks_as_it_is_applied_and_can_be_applied_again() {
        let [patch, file] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let (data, mut wanted) = ([100..9000, 20_000..20_010, 30_000..70_001], vec![0; 70_001]);
        for range in &data {
            let bytes = &mut wanted[range.start as usize..range.end as usize];
            fastrand::Rng::with_seed(range.start).fill(bytes);
            patch.write_all_at(bytes, range.start).unwrap();
        }
        for most in [3 * BLOCK, BLOCK, 2 * BLOCK] {
            move_ranges(&patch, &file, &data, most).unwrap();
            let mut found = vec![0; wanted.len()];
            file.read_exact_at(&mut found, 0).unwrap();
            assert!(found == wanted && patch.metadata().unwrap().len() <= 100 + most);
        }
    }
}
