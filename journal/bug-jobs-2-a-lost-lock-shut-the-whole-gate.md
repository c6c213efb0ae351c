# jobs-2 and jobs-8: one job's lost lock gave other programs errors

**Found by** an outside tester of jobs (a model).

**How they showed.** While a job kept a lost lock's descriptor on a healthy node, a read of any file under a write lease gave `EPERM`, and a crash gave readers of any file `EIO` (jobs-2).
And `cp` of the locked file gave other programs `EIO` (jobs-8).

**Cause.** The fix for [holders-1](bug-holders-1-a-false-end-under-a-lost-lock.md) kept the whole gate shut. And a file with a fenced reader has no pages, which `copy_file_range` needs.

**Fix.** The daemon makes a second `fanotify` group, with a mark on each file that is open for reading, and then opens the main gate (`fuse/src/ops/gate/side.rs`). The job can open no other file.
The group is not handed over: the main gate is shut again for a reload, and after a crash, until the next daemon has made its own. It also stays shut if no group can be had.
There `copy_file_range` of a fenced file gives `EPERM`, after which `cp` and `cat` go on with `read`.

**What is left.** A file that was open at the loss, or at a later reload, still cannot be read under a write lease. `sendfile` of the locked file still gives others `EIO`, like a mapping of it.

**Cost.** One more of the machine's 128 groups while a lost lock is open, and a walk to each open file.

**Test.** `fencing`: `holders::a_job_that_has_lost_a_lock_cannot_splice_another_file_and_its_neighbours_can_copy_and_lease` failed before.
