# record-1: an outage of over 15 s drops a live node's mapped writes (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Three of five nodes were paused for over 15 s. A job elsewhere kept its session, its lock and its buffered writes. But its 64 KiB of mapped writes were gone, and `msync` gave `EIO`. An `msync` while the file's shard is down does the same. An outage of 8 s loses nothing.

**Cause,** by reading. A write-back's calls give up after 15 s (`client/src/{hold,patch}.rs`), and `within_fence` takes any error for a loss (`fuse/src/ops/fence.rs`).

**Fix to try.** Keep the patch in the client, and retry it for as long as the session lasts, as for buffered writes.

**Test,** which is expected to fail: `outages::a_store_outlasts_an_outage_that_its_session_does`, in the suite `mappings`.
