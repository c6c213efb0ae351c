# L1+a: `syncfs` missed stores, and saved nothing before Linux 6.16 (partly open)

**Found** with [L1](l1-syncfs-saves-nothing.md), and declared permanent. An outside auditor (a model) showed that the argument did not hold.

**How it showed.** `syncfs` returned 0, the node was killed, and a store into a mapping was gone. Before Linux 6.16 so were buffered writes. And after an outage of 20 s, the first `syncfs` gave `EIO` although all had been saved.

**Cause.** The first barrier only made the flusher sleep. The daemon never learnt of a call, so it could neither fetch stores for one, nor tell whether anybody was waiting. It also relied on a write-back that lasts until it is answered, which came with 6.16.

**Fix.** The flusher saves a dirty *inode* by a `SETATTR`, and waits for the answer, on every kernel. So a barrier now has such an inode, the *tripwire*. When that request comes, the daemon puts the next barrier up,
has every mapped file written back, commits, and answers. One stays up for as long as there are pages that can be stored into. A dirty page of a second file serves to fail the call.
An outage fails it only if an eBPF program finds a caller waiting.

FUSE marks no inode dirty unless the mount has `writeback_cache`. `generic_file_direct_write` does, if the size falls during the call, and `fuse/src/barrier/arming.rs` brings that about.
That rests on the kernel's inner order, so each daemon tries it once. If no `SETATTR` comes, it commits each write.

| Option | Outcome |
|---|---|
| One locked page to hold the direct write | It hung on 7.3, whose `fuse_dio_update_attr` waits for the written pages before it raises the size. We saw that in a stack, and had no source for it. It takes two pages. |
| Commit each write before 6.16 | Writes of 4 KiB had taken 35 times as long, and stores would still be missed. |
| Keep the old barrier up beside mappings | A thread would sleep uninterruptibly for as long, and every dirty page would be saved four times a second. Not built. |

On 6.1, `syncfs` at first succeeded as the mount died. The supervisor failed the `SETATTR`, which lets the flusher go on, before anything had failed the page. It now leaves that request to the abort.

An outside tester (a model) of this fix found that `syncfs` hung for good once the holder had been killed, as the daemon itself does after a long pause. The next holder waited for that one's exit, the exit for its barrier, and the barrier
for the next. A new holder now starts at once (`syncfs_goes_on_after_the_holder_has_been_killed`).

**Cost.** The first fault of a page that can be stored into waits for a barrier. In a development build on a busy machine, an `echo` into a new file that had to put one up took 5 to 10 ms, and 21 ms with the holder's start.
The flusher also trips a barrier by itself, about every 30 s. While the daemon is stopped, `syncfs` waits for it, and so does `sync` on older kernels.
By reading, a suspend can fail if the daemon is frozen while the flusher waits for it.

**Tests.** `syncfs` in the `calls` suite, on 7.3 and on Debian's 6.1. `syncfs_saves_stores_into_a_mapping`, `each_syncfs_saves_the_stores_since_the_last` and `an_outage_that_no_syncfs_has_met_fails_none_afterwards` failed before.

## The daemon's own opens

To have a file written back, the daemon opened it: at a `syncfs`, at another node's `fsync`, and at each trip. That broke write leases and showed in `inotify`, which 0.3.0 had not done. A model found that by comparing the manuals.

It now borrows the descriptor of the program that last faulted a page in. If there is none, it retrieves the pages and compares them with their twins (`fuse/src/ops/flusher.rs`).
A retrieval cleans no page and copies all, so the `open` stays for over 16 MiB, and for a holder that waits for clean pages. It also stays before 7.3. Before 6.16 an earlier copy of a page could follow and undo a store, and later kernels can [give a page that has not been read](a-retrieval-could-save-an-unread-page.md).
A descriptor of the daemon's own from the start would keep programs from getting a lease at all.
`stores::syncfs_saves_a_store_and_leaves_its_page_and_its_programs_lease` and `saving_the_stores_of_a_closed_file_shows_no_open`, in `mappings`, failed before.

## A holder that stalls

A fault waited only a second for its barrier, and then went on without one. A write can be committed instead, but a store cannot. So a fault now waits, and fails after 15 s. A stalled holder is replaced after 10 s.
The wait is counted in tries, so a pause of the daemon does not use it up.

Reading that code showed a second gap. A barrier that was about to close, and was waiting for the one before it, still counted as up for a fault. It was relieved only if it was tripped, so the page had no barrier until the next upkeep. Every barrier is now relieved while there are such pages. That has no test.

**Test.** `calls`: `syncfs::syncfs_saves_a_store_that_was_made_while_the_holder_was_stopped`, which failed before.

## During a reload

No barrier is up between two daemons. A wind-down now [leaves no page to store into](../restarts/stores-at-a-long-restart.md#the-fix), so none is needed.

## Under a memory limit of cgroup v1

No barrier stood beside over 4 MiB of such pages under any such limit, however roomy. So `syncfs` missed the stores of every job that a scheduler had limited.

**The first attempt** is "Try keeping a barrier up under any memory limit of cgroup v1". The daemon did the work of the flusher while that waited for it. A job under 100 MiB stored into 40 MiB and then took 70 more, during a `syncfs` and a pause of 5 s.
It outlived a pause of the other nodes in 2 runs of 2. In a pause of its own daemon it was killed in 1 of 2, against none of 1 with no barrier. Reclaim wakes the flusher too, so that needs no `syncfs`.

**The choice** keeps the barrier away only while a limit is *near*: the pages, and whatever else the group cannot give back, take over half of it (`fuse/src/barrier/limits.rs`). Each ancestor with a limit is judged by all its members.
The daemon also does the flusher's work for a job that comes near its limit while a barrier is tripped. Without that, such a job was killed in 4 runs of 4.

**Cost.** A job can be killed if it grows from under half of its limit to within its dirty pages of it, all during one pause of its daemon. In return, small writes beside a job with a roomy limit are buffered again.

| Option | Outcome |
|---|---|
| Refuse to mount under cgroup v1's memory controller | Too many machines have it. Not built. |
| Purge the pages down to 4 MiB | [Tried for M2](m2-memory-pressure-hangs-a-mount.md#keeping-few-pages). |
| Have the holder start the write-backs | It would outlive a stopped daemon. But it needs a descriptor of each mapped file, which breaks leases, and it stops with the daemon's control group. Not built. |
| Charge the verdict's page to the job, so that reclaim waits for the barrier | It takes a process in each job's group, and a daemon in that group would wait for itself. Not built. |

**Tests.** `calls`: `memory_limits`. `syncfs_saves_the_stores_of_a_job_that_is_far_from_its_limit` failed before, and `syncfs_saves_the_stores_of_a_job_that_is_near_its_limit` is expected to fail.
`syncfs::buffered_writes_do_not_keep_the_flusher_*` had a limit of 16 GiB, and now has one that is near.

## What is left

- On 7.3, `sync` with no file only wakes the flusher of a FUSE mount (`SB_I_NO_DATA_INTEGRITY`). That now starts the commit. [Making it wait](l1-a-bell-for-sync.md) was tried, and removed.
- No barrier is up beside over 4 MiB of such pages under a memory limit of cgroup v1 that is near, or that the daemon cannot see, where [it got jobs killed](l1-syncfs-saves-nothing.md). No write is buffered then, but stores are missed.
- The flusher may [end a call before it comes to the tripwire](l1-syncfs-with-no-sure-barrier.md#what-is-left).
