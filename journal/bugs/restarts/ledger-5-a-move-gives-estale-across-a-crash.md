# ledger-5: a directory's rename gives `ESTALE` across a crash

**Found by** an outside tester of clients' histories under faults (a model).

**How it showed.** Six renames gave `ESTALE` in each of two runs, though nobody else touched their names. The manual allows success or `EIO`.

**To repeat it.** With `--survive-crashes`, make `N/d` for six values of N. Three programs on node 1 and three on node 2 each rename one of them to `N/e` and back, without rest. A program on the other node works in each.
Kill and restart node 1's daemon three times, about 12 s apart. With no crash, all of 5,312 renames succeeded.

**Cause,** by reading. `may_predate_crash` has `fuse/src/ops.rs` give `ESTALE` to each rename whose thread had a request at the crash, relying on the kernel's one retry. A mover that `fuse/src/ops/turns.rs` has sent back has used that up.

**A first fix** put the threads that have been sent back into the ledger. After a crash the supervisor failed such a thread's request with `EIO`, if its stack showed a rename or an `rmdir`.
That passed on Linux 7.3, but three movers got `ESTALE` on an emulated 6.18 with one processor. Reading found three gaps:

- Before 7.3, `fuse_dentry_revalidate` turns the failure of a lookup into a fresh lookup, so the call went on.
- A look that failed, or met a running thread, counted as "in no rename".
- A call that the successor sent back was not recorded as a second try, so one race or rival could send it back again.

**Fix.** The supervisor hands those threads to the successor, unless it has seen them elsewhere. The successor gives their change `EIO`, which no kernel hides. It sends any other back in the ordinary way, after which it cannot lose a race.

**Tests.** `restart`: `crashes::a_removal_that_a_crash_has_cost_one_try_*`, which failed before, for the third gap. `crashes::a_move_that_is_under_way_at_a_crash_*` passes on 7.3 and on an emulated 6.12.
But there the first fix passed its one run too, so which gap showed on 6.18 is not known.
