# vault-3: a `--restore-all` that is run again mixes two passes (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A restore was cut short, the timer made a pass, and the restore was run again. It exited with 0. A changed file had its old bytes, a deleted one was there, and one that had been made private was open to all.

**Cause,** by reading. Any name that exists counts as done, and the marker does not say which pass the restore began with (`mirror/src/restore.rs`).

**Fix to try.** Write the mirror's id and the pass into the marker, and refuse if they differ.

**Test,** which is expected to fail: `mishaps::a_restore_that_is_run_again_after_a_pass_does_not_mix_the_two`, in the suite `runbook`.
