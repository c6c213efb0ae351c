# tokens-3: `rmdir` waits 2 s for a transient mount that has stopped cleanly

**Found by** a tester (a model), on 0.4.0.

**Seen.** Within half a second of such a stop, another node's `rmdir` or rename of a directory took 1.8 to 2.2 s. On 0.3.1 it took 0.14 s at most.

**Cause.** The goodbye is quiet, so the shard's map still listed the mount when the push began. The leader then waited until the council called it out of touch, which is after its cache lease.

**Fix.** The wait also ends when the map shows that the session has ended, which is when a new push would leave it out (`shard/src/leader/outboxes.rs`). So it lasts as long as the goodbye takes to reach the map, about half a second at most.

**Test.** `departures::a_rename_does_not_wait_for_a_transient_mount_that_has_stopped_cleanly`, in the suite `guards`, which was expected to fail.
