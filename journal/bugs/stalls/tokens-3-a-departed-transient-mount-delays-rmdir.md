# tokens-3: `rmdir` waits 2 s for a transient mount that has stopped cleanly (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Within half a second of such a stop, another node's `rmdir` or rename of a directory took 1.8 to 2.2 s. On 0.3.1 it took 0.14 s at most.

**Cause,** by reading. The goodbye is quiet, so the shard's map still lists the mount. `until_unresponsive` then waits out its cache lease (`shard/src/leader/pushes.rs`).

**Fix to try.** Have `is_out_of_touch` count a mount that has said goodbye, and end the wait when the map shows the expiry settled.

**Test,** which is expected to fail: `departures::a_rename_does_not_wait_for_a_transient_mount_that_has_stopped_cleanly`, in the suite `guards`.
