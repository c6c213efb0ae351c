//! Vacating the places of chunks that have left the index, and giving their space back.
//!
//! Giving space back makes the file system discard blocks, which can hold up every sync on the disk
//! for seconds. So it waits for a lull in the writes if it can. See `journal/decisions/speed/stalled-streams.md`.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use baton_host::{Disk, Space};

use super::{
    Shelf, append, roll,
    segment::{self, Place, SegmentId},
};

/// Deletions are gathered for this long, so that they share syncs.
const GATHER: Duration = Duration::from_millis(500);
/// A vacancy is kept for the first of these times, and up to the second while there is no lull.
const KEEP_MIN: Duration = Duration::from_secs(10);
const KEEP_MAX: Duration = Duration::from_secs(120);
const LULL: Duration = Duration::from_secs(2);
/// No lull is waited for once less than this share of the disk is free.
const TIGHT_SHARE: u64 = 10;
/// The most places that are punched between two looks at whether writes have begun.
const PUNCHES_MAX: usize = 8;
/// Among writes, each step is followed by a rest this many times as long.
const REST_FACTOR: u32 = 4;

impl Shelf {
    pub(super) fn reap_soon(&self) {
        let is_due = self.0.index.borrow().has_freed() || !self.0.vacancies.borrow().is_empty();
        if is_due && !self.0.is_reaping.replace(true) {
            self.0.host.spawn(self.clone().reap());
        }
    }

    async fn reap(self) {
        self.0.host.sleep(GATHER).await;
        let disk = self.0.host.disk();
        let space = self.0.host.blocking(move || disk.space()).await.unwrap_or_default();
        let freed = self.0.index.borrow_mut().take_freed();
        for (segment, places) in freed {
            complain(segment, self.clear_out(segment, places, space).await);
        }
        let end = self.0.host.now() + GATHER;
        while self.0.host.now() < end && self.give_some_back(space).await {}
        self.0.is_reaping.set(false);
        self.reap_soon();
    }

    /// Makes vacancies of these places, and gives back at once those that are not worth it.
    async fn clear_out(
        &self,
        segment: SegmentId,
        mut places: Vec<Place>,
        space: Space,
    ) -> io::Result<()> {
        places.sort();
        let is_full = append::is_nearly_full(space);
        let is_kept = |place: &Place| !is_full && self.0.vacancies.borrow_mut().reserve(*place);
        let (keep, punch): (Vec<_>, Vec<_>) = places.iter().copied().partition(is_kept);
        // A vacancy holds its segment, from this moment until it is used or given back.
        keep.iter().for_each(|_| self.0.index.borrow_mut().hold(segment));
        if !self.0.index.borrow().has_segment(segment) {
            return self.remove(segment).await;
        }
        let disk = self.0.host.disk();
        let outcome = self.0.host.blocking(move || vacate(&*disk, segment, &places, &punch)).await;
        for place in keep {
            if matches!(outcome, Ok(Ok(()))) {
                self.0.vacancies.borrow_mut().add(place, self.0.host.now());
            } else {
                self.forgo(place);
            }
        }
        outcome?.inspect_err(|failed_sync| self.fail(failed_sync))
    }

    /// Gives back a segment that has only old vacancies, or a few of them. False if none is due.
    async fn give_some_back(&self, space: Space) -> bool {
        let (host, began) = (&self.0.host, self.0.host.now());
        let is_lull = self.0.lanes.borrow().is_idle_since(began - LULL);
        let may_wait = !is_lull && space.free > space.total / TIGHT_SHARE;
        let keep_for = match may_wait {
            _ if append::is_nearly_full(space) => Duration::ZERO,
            true => KEEP_MAX,
            false => KEEP_MIN,
        };
        let Some((segment, mut places)) = self.0.vacancies.borrow().older(began - keep_for) else {
            return false;
        };
        if self.0.index.borrow().holds(segment) > places.len() {
            places.truncate(PUNCHES_MAX);
        }
        places.iter().for_each(|place| self.forgo(*place));
        let outcome = if self.0.index.borrow().has_segment(segment) {
            let disk = host.disk();
            host.blocking(move || segment::punch(&*disk.open(&segment.path(), false)?, &places))
                .await
        } else {
            self.remove(segment).await
        };
        complain(segment, outcome);
        if may_wait {
            host.sleep((host.now() - began) * REST_FACTOR).await;
        }
        true
    }

    fn forgo(&self, vacancy: Place) {
        self.0.vacancies.borrow_mut().remove(vacancy);
        self.0.index.borrow_mut().release(vacancy.segment);
    }

    async fn remove(&self, segment: SegmentId) -> io::Result<()> {
        self.0.index.borrow_mut().forget(segment);
        // Closing a removed file is what frees its blocks, so that happens off this thread too.
        let (disk, open) = (self.0.host.disk(), self.0.files.borrow_mut().remove(&segment));
        let remove = move || {
            drop(open);
            roll::strike(&*disk, segment)?;
            disk.remove(&segment.path())
        };
        self.0.host.blocking(remove).await
    }
}

fn complain(segment: SegmentId, outcome: io::Result<()>) {
    if let Some(error) = outcome.err().filter(|error| error.kind() != ErrorKind::NotFound) {
        tracing::warn!(file = segment.path(), "could not give space back: {error}");
    }
}

/// The inner error is that of a sync, which unlike the others puts live chunks in doubt.
fn vacate(
    disk: &dyn Disk,
    segment: SegmentId,
    places: &[Place],
    punch: &[Place],
) -> io::Result<io::Result<()>> {
    let file = disk.open(&segment.path(), false)?;
    segment::vacate(&*file, places)?;
    if let Err(error) = file.sync() {
        return Ok(Err(error));
    }
    segment::punch(&*file, punch).map(Ok)
}
