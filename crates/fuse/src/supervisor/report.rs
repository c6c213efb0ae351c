//! Telling the council that a crashed daemon's kernel can serve nothing, so that nobody waits for its window.
//!
//! The report rests on the same steps as a window's end, all of them finished. If one is not, there is no report,
//! and the window runs out as it would have.

use std::{process::Command, sync::atomic::Ordering::SeqCst, thread, time::Duration};

use baton_fuse_coherence::shared::{now, table::Table};
use baton_fuse_sys::device::Device;
use baton_host::Time;

use super::{drop_attributes, purger::Purger};

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Call it once all of the daemon's threads have gone, the gate is shut, and the holders of appends are on record.
/// It returns by `limit`, since the successor plays the same role, and would have its answers sent to the reporter.
pub fn report_crash(
    table: &Table,
    device: &Device,
    purger: &Purger,
    mut reporter: Command,
    limit: Time,
) {
    let incarnation = table.incarnation.load(SeqCst);
    // Other threads may have outlived the mount's, and given the kernel pages or lifetimes since the first pass.
    purger.purge(table.read_files());
    drop_attributes(&table.ledger, device);
    // A purge sticks at a page that is being read or written back, which only the successor can end.
    if incarnation == 0 || !purger.wait(limit - now()) {
        return;
    }
    let mut child = match reporter.arg(incarnation.to_string()).spawn() {
        Ok(child) => child,
        Err(error) => return tracing::warn!(%error, "cannot tell the council of the crash"),
    };
    while now() < limit && matches!(child.try_wait(), Ok(None)) {
        thread::sleep(LOOK_EVERY);
    }
    let _it_may_have_ended = child.kill().and_then(|()| child.wait());
}
