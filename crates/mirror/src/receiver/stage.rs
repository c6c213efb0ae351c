//! Takes in what has changed, beside the copy and without touching it.
//!
//! An inode counts as staged once a checkpoint has synced its file and then noted it in the index. If the pass is
//! cut short, the next takes over those that have not changed.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_wire::fs::{Kind, Name};
use rayon::prelude::*;
use redb::ReadableTable;
use rustix::fs::{AtFlags, OFlags};

use super::{
    Vault,
    index::{self, Change, Held, STAGED, Staged, Stamp},
    room::{BLOCK, Full, Room},
};
use crate::{
    dir::{self, Dir, dress},
    protocol::{Body, Have, Pass, Put, decode, encode},
    record::{self, Id, Listing, Record},
};

/// Threads that create files in one directory would wait for each other.
const BUCKETS: u64 = 32;
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// A changed file is put together anew, and takes the old one's place in one step, if that means copying no more
/// of the old one than this.
const REWRITE_MAX: u64 = if cfg!(test) { 8 << 10 } else { 64 << 20 };
const ROOM_CHECK_EVERY: Room = Room { bytes: 256 << 10, inodes: 64 };
const LEFT: &str = "left-";
const PLACEHOLDER: &[u8] = b"too long for this disk, but `baton mirror` can restore it";

pub struct Staging {
    buckets: Vec<Dir>,
    unnoted: Mutex<Vec<(Id, Vec<u8>)>>,
    /// It is held during a checkpoint.
    last_checkpoint: Mutex<Instant>,
    /// What may be taken before the free space is looked at again.
    allowance: Mutex<Room>,
    /// Bytes that have been allowed, and may not be on the disk yet.
    writing: AtomicU64,
    pub undressed: AtomicU64,
}

impl Staging {
    pub fn open(own: &Dir) -> Result<Self> {
        let all = own.make(b"staged")?;
        let buckets = (0..BUCKETS).map(|it| all.make(it.to_string().as_bytes()));
        let (unnoted, allowance, writing, undressed) = Default::default();
        let last_checkpoint = Mutex::new(Instant::now());
        Ok(Self {
            buckets: buckets.collect::<io::Result<_>>()?,
            unnoted,
            last_checkpoint,
            allowance,
            writing,
            undressed,
        })
    }

    /// Where an inode waits for its names. The suffix tells other things of that inode's from it.
    pub fn slot(&self, id: Id, suffix: &str) -> (&Dir, Vec<u8>) {
        let bucket = xxhash_rust::xxh3::xxh3_64(&id.ino.to_le_bytes()) % BUCKETS;
        (&self.buckets[bucket as usize], format!("{}-{}{suffix}", id.ino, id.kind).into())
    }

    /// Where a file waits that has lost this name, until all of the pass is in place.
    pub fn limbo(&self, way: &[Name], name: &Name) -> (&Dir, Vec<u8>) {
        let hash = hash_of(way, name);
        (&self.buckets[(hash as u64 % BUCKETS) as usize], format!("gone-{hash:032x}").into())
    }

    pub fn clear(&self) -> Result<()> {
        self.clear_but(|_| false)
    }

    /// A directory that a step could not put in its place stays, unless it is empty.
    fn clear_but(&self, is_spared: impl Fn(&[u8]) -> bool + Sync) -> Result<()> {
        self.buckets.par_iter().try_for_each(|bucket| {
            for name in bucket.names()?.iter().filter(|it| !it.0.starts_with(LEFT.as_bytes())) {
                if !is_spared(&name.0)
                    && bucket.remove(&name.0).is_err()
                    && rustix::fs::unlinkat(&bucket.0, &name.0[..], AtFlags::REMOVEDIR).is_err()
                {
                    leave(bucket, &name.0)?;
                }
            }
            Ok(())
        })
    }

    /// Lets `write` take this much.
    fn with_room<T>(&self, wanted: Room, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut allowance = self.allowance.lock().unwrap();
        while !allowance.holds(wanted) {
            let writing = self.writing.load(Ordering::SeqCst);
            let (_, mut spare) = Room::on(&self.buckets[0])?;
            ensure!(spare.holds(wanted), Full);
            spare.bytes = spare.bytes.saturating_sub(writing);
            if !spare.holds(wanted) {
                // The disk may show some of those bytes already, so only their end will tell.
                std::thread::sleep(Duration::from_millis(1));
            }
            allowance.bytes = spare.bytes.min(wanted.bytes + ROOM_CHECK_EVERY.bytes);
            allowance.inodes = spare.inodes.min(wanted.inodes + ROOM_CHECK_EVERY.inodes);
        }
        allowance.bytes -= wanted.bytes;
        allowance.inodes -= wanted.inodes;
        self.writing.fetch_add(wanted.bytes, Ordering::SeqCst);
        drop(allowance);
        let written = write();
        self.writing.fetch_sub(wanted.bytes, Ordering::SeqCst);
        written
    }
}

/// Stands for a path in the name of something that waits in a bucket.
pub fn hash_of(way: &[Name], name: &Name) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&encode(&(way, name)))
}

/// Gives what is in a bucket a name that no slot has, and that is never cleared.
pub fn leave(bucket: &Dir, name: &[u8]) -> io::Result<()> {
    bucket.rename(name, bucket, format!("{LEFT}{:016x}", fastrand::u64(..)).as_bytes())
}

impl Vault {
    pub(super) fn begin(&self, pass: Pass) -> Result<()> {
        if self.index.view()?.progress()?.state.pending.as_ref() != Some(&pass) {
            self.restart(Some(pass.clone()))?;
        }
        *self.pass.lock().unwrap() = Some(pass);
        Ok(())
    }

    /// Directories are listed again, and so is a file whose slot somebody has emptied or changed.
    pub(super) fn carry_over(&self, pass: Pass, mut changed: Vec<u64>) -> Result<()> {
        self.checkpoint()?;
        changed.sort_unstable();
        let (mut slots, mut dropped) = (BTreeSet::new(), Vec::new());
        for entry in self.index.view()?.staged.iter()? {
            let (id, staged) = entry?;
            let (id, Staged { held, change }) = (index::id(id.value()), decode(staged.value())?);
            let is_whole = matches!(change, Change::Replace);
            let (bucket, slot) = self.staging.slot(id, if is_whole { "" } else { PATCH });
            // A patch has only its times from the file.
            let is_intact =
                |it: Stamp| it == held.stamp || !is_whole && it.mtime == held.stamp.mtime;
            let is_current = !id.is_dir() && changed.binary_search(&id.ino).is_err();
            match is_current && bucket.stat(&slot)?.is_some_and(|it| is_intact(Stamp::of(&it))) {
                true => _ = slots.insert(slot),
                false => dropped.push(id),
            }
        }
        self.index.write(|change, progress| {
            ensure!(progress.applying.is_none(), "the last pass is unfinished");
            let mut table = change.open_table(STAGED)?;
            Ok(dropped.iter().try_for_each(|id| table.remove(index::key(*id)).map(drop))?)
        })?;
        // A step would take what is left in a slot for the file that it has put there itself.
        self.staging.clear_but(|name| slots.contains(name))?;
        self.sync()?;
        self.index.write(|_, progress| Ok(progress.state.pending.replace(pass))).map(drop)
    }

    /// Drops all that is staged.
    pub(super) fn restart(&self, pass: Option<Pass>) -> Result<()> {
        self.staging.unnoted.lock().unwrap().clear();
        self.index.write(|change, progress| {
            ensure!(progress.applying.is_none(), "the last pass is unfinished");
            progress.state.pending = pass;
            Ok(change.delete_table(STAGED)?)
        })?;
        self.staging.clear()
    }

    pub(super) fn compare(&self, id: Id) -> Result<Have> {
        let view = self.index.view()?;
        Ok(match view.held(id)? {
            _ if view.is_staged(id)? => Have::Staged,
            Some(held) if self.intact(id, &held)?.is_some() => match held.packed {
                Some(_) => Have::Packed(held.record),
                None => Have::Older(held.record),
            },
            _ => Have::Nothing,
        })
    }

    pub(super) fn list(&self, id: Id, record: Record, listing: Listing) -> Result<Vec<Id>> {
        let is_valid = listing.is_sorted_by(|one, next| one.0 < next.0)
            && listing.iter().all(|(name, id)| name.check().is_ok() && id.ino != Id::TOP.ino)
            && (id != Id::TOP || listing.iter().all(|it| it.0.0 == super::TREE));
        ensure!(id.is_dir() && is_valid, "a directory's names are not valid");
        let (view, mut new) = (self.index.view()?, Vec::new());
        for &(_, child) in &listing {
            // What is below a staged directory may not be.
            if !view.has(child)? && (child.is_dir() || !view.is_staged(child)?) {
                new.push(child);
            }
        }
        let held = Held { record, ..Held::default() };
        if view.held(id)?.as_ref() != Some(&held) || view.listing(id)? != listing {
            drop(view);
            self.note(id, &Staged { held, change: Change::Listing(listing) })?;
        }
        Ok(new)
    }

    pub(super) fn put(&self, Put { id, is_first, writes, last }: Put) -> Result<()> {
        ensure!(!id.is_dir(), "a directory has no bytes");
        let written: usize = writes.iter().map(|it| it.1.len()).sum();
        let bytes = (written as u64).next_multiple_of(BLOCK);
        let room = Room { bytes, inodes: is_first.into() };
        let (bucket, name) = self.staging.slot(id, "");
        if id.kind() != Kind::File {
            let (record, _) = last.context("only a file has bytes")?;
            let stamp =
                self.staging.with_room(room, || self.make_special(id, id.kind(), &record))?;
            return self.note(
                id,
                &Staged { held: Held { record, stamp, packed: None }, change: Change::Replace },
            );
        }
        let file = self.staging.with_room(room, || {
            let file =
                if is_first { bucket.create(&name)? } else { bucket.file(&name, OFlags::RDWR)? };
            writes.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
            Ok(file)
        })?;
        let staged = match last {
            None => return Ok(()),
            Some((record, Body::Whole)) => self.finish_whole(&file, record)?,
            Some((record, Body::Changes)) => self.finish_changes(id, &file, record)?,
            Some((record, Body::Packed)) => self.finish_packed(id, record)?,
        };
        self.note(id, &staged)
    }

    pub(super) fn abandon(&self, id: Id) -> Result<()> {
        let (bucket, name) = self.staging.slot(id, "");
        match self.index.view()?.is_staged(id)? {
            true => Ok(()),
            false => Ok(bucket.remove(&name)?),
        }
    }

    fn dress(&self, inode: &impl std::os::fd::AsFd, kind: Kind, record: &Record) -> Result<Stamp> {
        let is_whole = dress(inode, kind, &record.attributes)?;
        self.staging.undressed.fetch_add((!is_whole).into(), Ordering::Relaxed);
        Ok(Stamp::of(&rustix::fs::fstat(inode)?))
    }

    /// A receiver that may make no device makes an empty file.
    fn make_special(&self, id: Id, kind: Kind, record: &Record) -> Result<Stamp> {
        let (bucket, name) = self.staging.slot(id, "");
        match bucket.create_special(&name, kind, record) {
            Err(error)
                if kind != Kind::Symlink && error.kind() == io::ErrorKind::PermissionDenied =>
            {
                self.dress(&bucket.create(&name)?, Kind::File, record)
            }
            made => self.dress(&made?, kind, record),
        }
    }

    fn finish_whole(&self, file: &File, record: Record) -> Result<Staged> {
        if record.runs.last().map_or(0, |it| it.range().end) != record.size {
            file.set_len(record.size)?;
        }
        let stamp = self.dress(file, Kind::File, &record)?;
        Ok(Staged { held: Held { record, stamp, packed: None }, change: Change::Replace })
    }

    fn finish_changes(&self, id: Id, file: &File, record: Record) -> Result<Staged> {
        let old = self.index.view()?.held(id)?.context("the mirror has no such file")?;
        let (all, shared) = (record.data(), record.shared_with(&old.record));
        let data = record::without(&all, &shared);
        let holes = record::without(&old.record.data(), &all);
        let keeps = self.pass.lock().unwrap().as_ref().is_some_and(|it| it.keeps);
        let change = if data.is_empty() && holes.is_empty() && record.size == old.record.size {
            Change::Attributes
        } else if keeps || record::total(&shared) <= REWRITE_MAX.max(record::total(&data)) {
            return self.finish_anew(id, file, record);
        } else {
            Change::Patch { data, holes }
        };
        dir::set_times(file, &record.attributes)?;
        let stamp = Stamp { size: record.size, ..Stamp::of(&rustix::fs::fstat(file)?) };
        // The copy's own file will need the slot.
        let ((bucket, name), (_, patch)) =
            (self.staging.slot(id, ""), self.staging.slot(id, PATCH));
        bucket.rename(&name, bucket, &patch)?;
        Ok(Staged { held: Held { record, stamp, packed: None }, change })
    }

    /// Adds to the changes what stays of the old version.
    fn finish_anew(&self, id: Id, file: &File, record: Record) -> Result<Staged> {
        let old = self.index.view()?.held(id)?.context("the mirror has no such file")?;
        let shared = record.shared_with(&old.record);
        let (dir, name) = self.intact(id, &old)?.context("somebody is changing its copy")?;
        let from = dir.file(&name.0, OFlags::RDONLY)?;
        self.staging.with_room(Room { bytes: record::total(&shared), inodes: 0 }, || {
            Ok(shared.into_iter().try_for_each(|range| copy_range(&from, file, range))?)
        })?;
        self.finish_whole(file, record)
    }

    /// Makes whole files of the staged patches, which would overwrite what is to be kept. Gives those that failed.
    pub(super) fn unpatch(&self, keeps: impl Fn(Id) -> bool) -> Result<Vec<(Id, String)>> {
        let (mut patches, mut failed) = (Vec::new(), Vec::new());
        for entry in self.index.view()?.staged.iter()? {
            let (id, staged) = entry?;
            let id = index::id(id.value());
            if keeps(id)
                && let Staged { held, change: Change::Patch { .. } } = decode(staged.value())?
            {
                patches.push((id, held.record));
            }
        }
        if patches.is_empty() {
            return Ok(failed);
        }
        // If this is cut short, they are sent again.
        self.index.write(|change, _| {
            let mut table = change.open_table(STAGED)?;
            Ok(patches.iter().try_for_each(|(id, _)| table.remove(index::key(*id)).map(drop))?)
        })?;
        for (id, record) in patches {
            let ((bucket, name), (_, patch)) =
                (self.staging.slot(id, ""), self.staging.slot(id, PATCH));
            bucket.rename(&patch, bucket, &name)?;
            match self.finish_anew(id, &bucket.file(&name, OFlags::RDWR)?, record) {
                Ok(staged) => self.note(id, &staged)?,
                Err(error) => {
                    bucket.remove(&name)?;
                    failed.push((id, format!("{error:#}")));
                }
            }
        }
        self.checkpoint().map(|()| failed)
    }

    fn finish_packed(&self, id: Id, record: Record) -> Result<Staged> {
        let (bucket, name) = self.staging.slot(id, "");
        let packed = format!("{}-{:016x}", id.ino, fastrand::u64(..));
        bucket.rename(&name, &self.packed, packed.as_bytes())?;
        let attributes = record::Attributes { xattrs: Vec::new(), ..record.attributes.clone() };
        let link = Record { target: PLACEHOLDER.into(), attributes, ..Record::default() };
        let stamp = self.make_special(id, Kind::Symlink, &link)?;
        Ok(Staged { held: Held { record, stamp, packed: Some(packed) }, change: Change::Replace })
    }

    pub(super) fn note(&self, id: Id, staged: &Staged) -> Result<()> {
        let staged = encode(staged);
        self.staging.unnoted.lock().unwrap().push((id, staged));
        if let Ok(mut last) = self.staging.last_checkpoint.try_lock()
            && last.elapsed() > CHECKPOINT_EVERY
            && self.save_staged(&mut last).is_err()
        {
            // That is not this file's fault. The commit will fail for it.
            self.is_spoilt.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(super) fn checkpoint(&self) -> Result<()> {
        self.save_staged(&mut self.staging.last_checkpoint.lock().unwrap())
    }

    fn save_staged(&self, last: &mut Instant) -> Result<()> {
        ensure!(
            !self.is_spoilt.load(Ordering::Relaxed),
            "the destination's disk is full or has lost writes; the copy is as it was"
        );
        let mut staged = std::mem::take(&mut *self.staging.unnoted.lock().unwrap());
        if !staged.is_empty() {
            self.sync()?;
            staged.sort_unstable_by_key(|it| it.0);
            self.index.write(|change, _| {
                let mut table = change.open_table(STAGED)?;
                staged
                    .iter()
                    .try_for_each(|(id, it)| table.insert(index::key(*id), &it[..]).map(drop))?;
                Ok(())
            })?;
        }
        *last = Instant::now();
        Ok(())
    }
}

/// The suffix of the slot that has a file's changed ranges.
pub const PATCH: &str = ".patch";

/// The kernel does it, and shares the blocks if the file system can.
pub fn copy_range(mut from: &File, mut to: &File, range: Range<u64>) -> io::Result<()> {
    let (start, len) = (SeekFrom::Start(range.start), range.end - range.start);
    from.seek(start).and(to.seek(start))?;
    match io::copy(&mut from.take(len), &mut to)? == len {
        true => Ok(()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
