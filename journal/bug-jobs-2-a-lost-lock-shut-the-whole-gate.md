# jobs-2 and jobs-8: one job's lost lock gave other programs errors

**Found by** an outside tester of jobs (a model).

**How they showed.** While a job kept a lost lock's descriptor on a healthy node, a read of any file under a write lease gave `EPERM`, and a crash gave readers of any file `EIO` (jobs-2).
And `cp` of the locked file gave other programs `EIO` (jobs-8).

**Cause.** The fix for [holders-1](bug-holders-1-a-false-end-under-a-lost-lock.md) kept the whole gate shut. And a file with a fenced reader has no pages, which `copy_file_range` needs.

**jobs-8 is fixed.** `copy_file_range` of a fenced file gives `EPERM`, after which `cp` and `cat` go on with `read`. `sendfile` of it still gives others `EIO`, like a mapping of it.

**jobs-2 is open.** A fix was built ("Keep a job that has lost a lock from reading, listing and stat"): a second `fanotify` group, with a mark on each file that was open at the loss, so that the main gate could open.
It ended with the daemon. Another outside tester (a model) found that a reload or crash then hung the node for 60 s and lost the mount, in 3 runs of 5 (brim-1). The daemon stood in `fsnotify_destroy_group`.
By inference, a caller at the main gate pins the second group's mark, and only the next daemon can answer it. That was the worse bug, so the group was taken out, and the whole gate is shut while any lost lock is open.

**The fix to try:** hand the group over with the mount. Release 0.3.0 would keep it and never answer, so that must wait for level 8.

**Tests.** `fencing`: `holders::a_job_that_has_lost_a_lock_cannot_splice_another_file_and_its_neighbours_can_copy`, and `the_neighbours_of_a_job_that_has_lost_a_lock_can_read_under_a_write_lease`, which is expected to fail.
