# F6: a mapped page whose write-back failed was dropped, and `close` succeeded

**How it showed.** A program stored into a mapping, and the cluster was out of reach for 20 s, or the daemon crashed during the
write-back. Afterwards `fsync` and `close` succeeded, and the file had its old bytes.

**Cause.** The daemon only failed the `WRITE`. The kernel then marks the page clean, and gives the error to the next `close` of the
file, which may be that of `cat`.

**Fix.** A failed write-back is recorded as a loss on the file, like a dropped buffer: its writers fail for good, and its pages are
purged. That is done in `fuse/src/ops/fence.rs`, so it covers every reason for failing. After a crash, the supervisor enters each
write-back that it fails as a lost write in the handover.

**Tests.** `fencing`: `a_page_that_an_outage_kept_from_being_saved_is_reported_and_not_served`, `a_page_that_was_being_saved_in_a_crash_is_reported`.

**Cost.** Every descriptor that is open for writing on that file and node fails, since the kernel does not say whose store it was.
