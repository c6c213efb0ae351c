//! Vacating the places of chunks that have left the index, and giving their space back.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    time::Duration,
};

use baton_host::Disk;

use super::{
    Shelf, append, roll,
    segment::{self, Place, SegmentId},
    vacancies::KEEP_FOR,
};

/// Deletions are gathered for this long, so that they share syncs and holes, and so that a segment
/// that is being emptied can simply be removed.
const GATHER: Duration = Duration::from_millis(500);

/// What is to be done to one segment. Both lists are in order.
#[derive(Clone, Default)]
struct Reaping {
    /// To become vacancies.
    keep: Vec<Place>,
    punch: Vec<Place>,
}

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
        let is_full =
            self.0.host.blocking(move || disk.space()).await.is_ok_and(append::is_nearly_full);
        for (segment, reaping) in self.plan(is_full) {
            let is_held = self.0.index.borrow().has_segment(segment);
            let outcome = if is_held {
                self.vacate(segment, reaping).await
            } else {
                self.remove(segment).await
            };
            if let Some(error) = outcome.err().filter(|error| error.kind() != ErrorKind::NotFound) {
                tracing::warn!(file = segment.path(), "could not give space back: {error}");
            }
        }
        self.0.is_reaping.set(false);
        self.reap_soon();
    }

    /// A vacancy holds its segment, from this moment until it is used or expires.
    fn plan(&self, is_full: bool) -> BTreeMap<SegmentId, Reaping> {
        let (mut index, mut vacancies) = (self.0.index.borrow_mut(), self.0.vacancies.borrow_mut());
        let (mut plan, mut promised) = (BTreeMap::<_, Reaping>::new(), 0);
        let keep_for = if is_full { Duration::ZERO } else { KEEP_FOR };
        for place in vacancies.take_older(self.0.host.now() - keep_for) {
            index.release(place.segment);
            plan.entry(place.segment).or_default().punch.push(place);
        }
        for (segment, freed) in index.take_freed() {
            let reaping = plan.entry(segment).or_default();
            for place in freed {
                if !is_full && vacancies.wants(place, promised) {
                    promised += u64::from(place.size);
                    index.hold(segment);
                    reaping.keep.push(place);
                } else {
                    reaping.punch.push(place);
                }
            }
        }
        for reaping in plan.values_mut() {
            reaping.keep.sort();
            reaping.punch.sort();
        }
        plan
    }

    async fn vacate(&self, segment: SegmentId, reaping: Reaping) -> io::Result<()> {
        let (disk, keep) = (self.0.host.disk(), reaping.keep.clone());
        let outcome = self.0.host.blocking(move || vacate(&*disk, segment, &reaping)).await;
        for place in keep {
            match outcome {
                Ok(Ok(())) => self.0.vacancies.borrow_mut().add(place, self.0.host.now()),
                _ => self.0.index.borrow_mut().release(segment),
            }
        }
        outcome?.inspect_err(|failed_sync| self.fail(failed_sync))
    }

    async fn remove(&self, segment: SegmentId) -> io::Result<()> {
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

/// The inner error is that of a sync, which unlike the others puts live chunks in doubt.
fn vacate(disk: &dyn Disk, segment: SegmentId, reaping: &Reaping) -> io::Result<io::Result<()>> {
    let file = disk.open(&segment.path(), false)?;
    segment::vacate(&*file, &reaping.keep)?;
    segment::vacate(&*file, &reaping.punch)?;
    if let Err(error) = file.sync() {
        return Ok(Err(error));
    }
    segment::punch(&*file, &reaping.punch).map(Ok)
}
