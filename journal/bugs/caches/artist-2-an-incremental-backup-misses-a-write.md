# artist-2: an incremental backup misses a change for good (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** `tar --listed-incremental` examined a file while another node had a write to it buffered. The save then gave the file times from before that run, so no later run took it, in 15 of 15 rounds. No fault is needed.

**Cause,** by reading. A write is dated when it is made (`client/src/dating.rs`), and another node's `stat` does not recall the write token.

**Fix to try.** Have the leader note a `stat` that it answers without the writer, and give the next commit a ctime no earlier than that.

**Test,** which is expected to fail: `newer_than::a_buffered_write_that_a_backup_has_not_seen_is_newer_than_that_backup`, in the simulator.
