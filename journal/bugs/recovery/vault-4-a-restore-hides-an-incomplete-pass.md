# vault-4: `--restore-all` from an incomplete mirror says that all is well (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** The last pass had not been able to store two files. The restore exited with 0, with one missing and one older than the time that it printed.

**Cause,** by reading. It reads only `state.base`, and ignores `retry` and `is_partial` (`mirror/src/restore.rs`).

**Fix to try.** Keep the last pass's faults in the index. Have a restore print them, and exit with 1.

**Test,** which is expected to fail: `mishaps::a_restore_from_an_incomplete_pass_names_what_it_lacks`, in the suite `runbook`.
