//! Giving back the space of chunks that have left the index.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use baton_host::Disk;

use super::{
    Shelf,
    index::Reaping,
    segment::{self, SegmentId},
};

/// Deletions are gathered for this long, so that they share syncs and holes, and so that a segment
/// that is being emptied can simply be removed.
const GATHER: Duration = Duration::from_secs(1);

impl Shelf {
    pub(super) fn reap_soon(&self) {
        if self.0.index.borrow().needs_reaping() && !self.0.is_reaping.replace(true) {
            self.0.host.spawn(self.clone().reap());
        }
    }

    async fn reap(self) {
        self.0.host.sleep(GATHER).await;
        let reapings = self.0.index.borrow_mut().take_reapings();
        for (segment, reaping) in reapings {
            // Closing a removed file is what frees its blocks, so that happens off this thread too.
            let is_removed = matches!(reaping, Reaping::Remove);
            let open = is_removed.then(|| self.0.files.borrow_mut().remove(&segment));
            let disk = self.0.host.disk();
            let reaped = self.0.host.blocking(move || {
                drop(open);
                reap(&*disk, segment, reaping)
            });
            match reaped.await {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::warn!(file = segment.path(), "could not give space back: {error}");
                }
                Ok(Err(failed_sync)) => self.fail(&failed_sync),
                _ => {}
            }
        }
        self.0.is_reaping.set(false);
        self.reap_soon();
    }
}

/// The inner error is that of a sync, which unlike the others puts live chunks in doubt.
fn reap(disk: &dyn Disk, segment: SegmentId, reaping: Reaping) -> io::Result<io::Result<()>> {
    let Reaping::Free(mut chunks) = reaping else { return disk.remove(&segment.path()).map(Ok) };
    let file = disk.open(&segment.path(), false)?;
    segment::clear(&*file, &chunks)?;
    if let Err(error) = file.sync() {
        return Ok(Err(error));
    }
    segment::punch(&*file, &mut chunks).map(Ok)
}
