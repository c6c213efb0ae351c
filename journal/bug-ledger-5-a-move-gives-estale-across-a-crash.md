# ledger-5: a directory's rename gives `ESTALE` across a crash

**Found by** an outside tester of clients' histories under faults (a model).

**How it showed.** Six renames gave `ESTALE` in each of two runs, though nobody else touched their names. The manual allows success or `EIO`.

**To repeat it.** With `--survive-crashes`, make `N/d` for six values of N. Three programs on node 1 and three on node 2 each rename one of them to `N/e` and back, without rest. A program on the other node works in each.
Kill and restart node 1's daemon three times, about 12 s apart. With no crash, all of 5,312 renames succeeded.

**Cause,** by reading. `may_predate_crash` has `fuse/src/ops.rs` give `ESTALE` to each rename whose thread had a request at the crash, relying on the kernel's one retry. A mover that `fuse/src/ops/turns.rs` has sent back has used that up.

**Fix.** The ledger has the threads that have been sent back. After a crash the supervisor fails such a thread's request with `EIO`, if its stack shows a rename or an `rmdir`. That costs a slot in shared memory for each.

**Test.** `restart`: `crashes::a_move_that_is_under_way_at_a_crash_succeeds_or_gives_eio`, which failed before.

**It is still open.** With that fix, the test passed on Linux 7.3, but three movers got `ESTALE` on an emulated 6.18 with one processor. That was not traced, and the test is expected to fail again.
