# vault-5: one bad block in a mirror's index hangs every pass and restore (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** With 4 KiB of the index zeroed, the receiver panicked in `redb`, for 7 of 10 blocks. The command went on waiting, with the mirror's lock.

**Cause,** by reading. A job that panics sends no answer, and the sender's pings keep the receiver alive (`mirror/src/receiver.rs`).

**Fix to try.** Answer with an error that says what to do. Deleting the index is no remedy: the next pass then leaves deleted files in `tree`.

**Test,** which is expected to fail: `mishaps::a_restore_ends_though_a_block_of_the_index_is_bad`, in the suite `runbook`.
