# record-1: an outage of over 15 s dropped a live node's mapped writes

**Found by** a tester (a model), on 0.4.0.

**Seen.** Three of five nodes were paused for over 15 s. A job elsewhere kept its session, its lock and its buffered writes. But its 64 KiB of mapped writes were gone, and `msync` gave `EIO`. An `msync` while the file's shard was down did the same. An outage of 8 s lost nothing.

**Cause.** A write-back was served by calls that give up after 15 s, and `within_fence` took any error for a loss (`fuse/src/ops/fence.rs`). Only bytes that had reached the buffer were tried again, and getting there takes the write token and the file's present bytes.

**Fix.** A write-back that fails for want of an answer is kept in the daemon, with its twin, and tried for as long as the session lasts (`client/src/kept.rs`). The kernel is told that the page is written.
Later write-backs of the file queue behind it. Until the queue is empty:

- The mount's other reads, changes, syncs and unlocks of the file wait, and give `EIO` after 15 s.
- No yield ends and the file is not disowned, so no other node changes those bytes, and its `fsync` asks this one.
- The file counts as unsaved for `syncfs`, a reload, and a crash's ledger.

A try that has landed unseen does no harm when repeated, since nothing can have come between.

| Not chosen | Why |
|---|---|
| Leave the write-back unanswered until the outage ends | It is the least code. But `msync` and a killed job's exit would wait with no limit, and so would the supervisor's purge, behind which a cut-off node's other pages would stay old. |
| Fail the write-back, so that the kernel keeps the page | Linux does not dirty a page again after an error. |
| Lay kept bytes over reads, as the buffer's are | Every path that reads would need a second overlay, to answer during an outage in which it mostly cannot ask the shard anyway. |
| Drop kept bytes when another node has waited for 14 s, as for a buffer | The mount cannot tell whether it or the chunk's stores are cut off. The other node gets `EIO` after a minute instead. |

**Mistakes on the way.** The first version tried again five times a second while the council was down, and logged each failure. It now waits for the council first.
It also took every `EIO` in a live session for silence. But the shard refuses for good a write-back whose pages have passed on, and that would have been kept for ever. Eight such answers now make a loss.

**Tests.** `kept_stores` in the simulator. In the suite `mappings`, `outages::a_store_outlasts_an_outage_that_its_session_does`, which was an expected failure, and `outages::an_msync_fails_in_an_outage_and_succeeds_after_it`.

**Cost.** None without an outage. An `msync` whose shard is down now fails after 30 s, not 15: once for the write-back, and once for the sync.
Kept bytes take twice their size. Beyond the mount's limit for buffers, a write-back waits for them, unless the node is out of touch, when they only replace the pages that are purged.

**What is left.** If the bytes around many scattered stores are in a chunk that has been lost for good, the stores stay kept, and the file unusable on that node, until the node is stopped. A refusal would have been the better answer there. By reading only.

The wait for room to keep has no limit (`await_room_to_keep`). A tester (a model) took one shard's majority away while a job synced over 160 MiB of scattered pages there. The held write-backs filled the kernel's 8,192 background slots.
So that mount's cold reads and `msync` on healthy shards waited for all 61 s of the outage, in three runs of three. Before this fix they waited 5 s. An `msync` of over 128 MiB does not give up either. No data was lost.
