# L1: `syncfs` succeeded and saved nothing (partly open)

**How it showed.** A program wrote 100,000 bytes, kept the file open and called `syncfs`, which returned 0. Its node died within
750 ms. Other nodes read an empty file. What `fsync` or `close` had confirmed was safe.

**Cause.** The bytes were in the daemon's buffer, and the daemon is not told. `fuse_sync_fs` returns at once unless `fc->sync_fs` is set.
Up to Linux 7.3 that is so only for virtiofs and, since 6.18, for `fuseblk`.

**Fix.** `syncfs` does wait for the mount's flusher (`writeback_inodes_sb`), and the flusher sleeps on a dirty inode that another thread is writing back (`inode_sleep_on_writeback`).
So before a write is left in the buffer, a small process dirties a hidden file and closes it, and we leave that write-back unanswered: a *barrier* (`fuse/src/barrier.rs`). It takes writes for 250 ms, and is
lifted once they have been committed. If any was lost, or the mount ends, the write-back fails and so does `syncfs`. While no barrier can be put up, each write is committed before it returns.

The mount also serves `FUSE_SYNCFS`, and asks for `FUSE_HAS_SYNCFS`, with which a privileged daemon gets that request on a plain mount. Linux 7.3 does not offer the flag. Its number,
bit 44, is that of the FUSE tree after 7.3; we have run no kernel that has it.

**Cost.** A node that has been written to has a third process, with under 2 MB of its own. While writes are buffered, one or two of its threads sleep uninterruptibly, which counts towards the load average.
The write that puts a barrier up took 2 ms on a loaded machine, and 6 to 25 ms if it had to start the process. `syncfs` does not hasten the commit, and so takes about 0.8 s. It waits for a daemon
that is stopped. So, by their source, does a machine-wide `sync` on kernels that lack `SB_I_NO_DATA_INTEGRITY`; on 7.3 it did not. The flusher can be kept from mappings' pages for as long as a barrier lasts.
With 8 MiB of dirty pages allowed, storing 96 MiB beside a writer took 1.5 s, against 1.1 s, in one run each.

**Tests.** `syncfs`, in the `calls` suite: `what_syncfs_has_returned_for_is_saved`, `syncfs_saves_beside_other_calls_of_it_and_after_a_reload` and `syncfs_fails_if_a_crash_has_lost_the_writes`.

**What the fix broke.** Found by the tester of that fix.
- On a node that was cut off, `syncfs` waited until the heal, and `SIGKILL` did not end its caller. A barrier waited for its commits without limit. Now it fails once they have made no progress for 15 s, as `fsync` does,
  and so does `syncfs`. The bytes are still unsaved then, so the next barrier is put up first. The cost: the kernel remembers a
  failure, so the first `syncfs` after the heal can give `EIO` although all has been saved. `on_a_node_that_is_cut_off_it_fails_each_time` shows it.
- Likewise, one file whose shard had lost its majority kept the flusher asleep, and so a job that filled a mapping of any other file hung in `balance_dirty_pages`. With a new wait of 15 s for each barrier,
  its longest store still took 23 s. So later barriers fail as soon as they close, until the stuck file makes progress. Such a job can still wait out the first: its longest store took 8 s.
- A job under a cgroup v1 limit, with 40 MB of dirty mapped pages, was killed for lack of memory when a `syncfs` met a pause of 5 s. Reclaim waits only for pages that are being written back, and the flusher slept on a barrier.
  Now no barrier goes up on a mount whose programs could dirty more than 4 MiB of pages: those cached for files that are open for reading and writing. The cost is high. Each write on such a node is committed before it
  returns, with the slowdown given below. A barrier from the second before the pages were read can still be in the way. `buffered_writes_do_not_keep_the_flusher_from_a_large_mapping_under_a_memory_limit` shows it.
  That rule has since been [narrowed to such jobs](../../decisions/speed/cliffs-for-small-writes.md).

That tester also found that a loss fails only the first `sync -f`, which opens a new descriptor each time. That is how Linux reports a failed write-back on any file system, and the writer's own descriptor still fails for good.
So we left it, and `docs/semantics.md` now says so.

**What that left open** were stores into a mapping, kernels before 6.16, and `sync` with no file. [Another kind of barrier](l1-a-tripwire-for-syncfs.md) has replaced this one.

**What failed.**
- *Mounting as `fuseblk`,* on an empty loop device. The test passed, which is also our only run of `FUSE_SYNCFS`. But whoever drops such a mount's last reference sends `DESTROY`, and waits beyond the
  reach of signals. After `umount -l` the daemon hung in `fuse_conn_destroy`, and `umount -l` of a paused daemon's mount did not return. It also needs root, Linux 6.18 and another type of mount.
- *A page under write-back, with nobody closing its file.* `syncfs` returned in 2 ms.
- *Holding a dirty page's lock* with a `FUSE_NOTIFY_STORE`. `syncfs` waited, but gave 0 although the write-back failed, and `SIGKILL` did not end the holder.
- *Committing every write,* which would mend `sync` and older kernels too. Writes of 4 KiB took 35 times as long, and of 1 MiB four times. The two trials with 20,000 dirty files missed their limit of 180 s for writing them in the first runs. In later
  ones, at load averages of 140 to 370 on 32 cores, both passed, in 234 and 242 s overall; with buffers one took 94 s. No idle machine was tried. But they then have no dirty file, and so no longer test what they are for.
