# ledger-2: the death of a node that had only read a file fails another's `fsync` (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Node A opened a file `O_RDWR`, read it by `sendfile` or a mapping, and died. Node B's next `fsync` gave `EIO` once. B is spared if it has called `write`, but not by `ftruncate` or `fallocate`.

**Cause,** by reading. A read through the page cache makes such an opener the pages' owner, and any owner's end counts as a forfeit (`shard/src/state/forfeits.rs`).

**Fix to try.** Log whether an owner has had a mapping, and count only those. Call `note_written` for truncations and `fallocate`.

**Test,** which is expected to fail: `readers::the_death_of_a_node_that_read_by_sendfile_fails_no_fsync`, in the suite `losses`.
