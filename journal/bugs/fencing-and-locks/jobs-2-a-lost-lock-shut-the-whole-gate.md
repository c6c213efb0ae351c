# jobs-2 and jobs-8: one job's lost lock gave other programs errors

**Found by** an outside tester of jobs (a model).

**How they showed.** While a job kept a lost lock's descriptor on a healthy node, a read of any file under a write lease gave `EPERM`, and a crash gave readers of any file `EIO` (jobs-2).
And `cp` of the locked file gave other programs `EIO` (jobs-8).

**Cause.** The fix for [holders-1](holders-1-a-false-end-under-a-lost-lock.md) kept the whole gate shut. And a file with a fenced reader has no pages, which `copy_file_range` needs.

**jobs-8 is fixed.** `copy_file_range` of a fenced file gives `EPERM`, after which `cp` and `cat` go on with `read`. `sendfile` of it still gives others `EIO`, like a mapping of it.

**A second gate failed.** It was built ("Keep a job that has lost a lock from reading, listing and stat"): a second `fanotify` group, with a mark on each file that was open at the loss, so that the main gate could open.
It ended with the daemon. Another outside tester (a model) found that a reload or crash then hung the node for 60 s and lost the mount, in 3 runs of 5 (brim-1). The daemon stood in `fsnotify_destroy_group`.
By inference, a caller at the main gate pins the second group's mark, and only the next daemon can answer it. That was the worse bug, so the group was taken out.

**Fix.** The one gate stays shut, and files are exempted from it, each by a mark that ignores the event (`fuse/src/ops/gate/exemptions.rs`). The daemon makes one when a blameless program opens a file that has no other reader.
The job can open nothing, so it cannot have that file. The supervisor flushes all such marks whenever it would shut the gate, and at each new loss. A flush looks no name up, so it needs no daemon.

| Option | Why not |
|---|---|
| Hand the second group over with the mount | Not built. By the same inference, a process that is killed with both groups closes one first, and waits for the callers at the other |
| Marks that *ask* for the event, in the same group | The open gate is a mark that ignores it, and that overrides them |
| Exempt files that are open already | Making a mark checks permissions, which asks the daemon. If that is stopped just then, the mark lands after the flush, and a `sendfile` can report an old end. With no reader the daemon can check afterwards |

**Cost.** None until a lock is lost. Then a file's first `open` for reading takes a few more requests, and its reads no longer wait at the gate.

**Tests.** `fencing`: `holders::the_neighbours_of_a_job_that_has_lost_a_lock_can_read_under_a_write_lease` failed before. `a_file_that_was_opened_beside_a_lost_lock_is_gated_in_a_lapse_and_after_the_next_loss` guards the flush,
and `a_job_that_has_lost_a_lock_cannot_splice_another_file_and_its_neighbours_can_copy` is for jobs-8.

Beside a lost lock, six programs that opened, read and spliced their files 240,000 times got no error through six reloads and two crashes. No reload took over 0.4 s.

## What is left

A file is not exempted if it has been open since the loss, a later lapse or reload, or its creation. Nor are more than 16,384 in one round, or any before Linux 5.19, where a mark would keep its inode.
`holders::a_file_that_was_open_at_a_neighbours_loss_can_be_read_under_a_write_lease` is expected to fail.

Killing the job would open the gate, and [was judged worse](f4-fenced-descriptors-and-the-page-cache.md#ending-the-job-that-is-in-the-way). Replacing the locked file's inode does not help, since the gate guards the job's other files too.
