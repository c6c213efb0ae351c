# O7: after a failed sync, a restarted node vouched for what was only in memory

**Seen.** A disk refused writes for two seconds, and its node was restarted. `status` said safe. At the next power cut, the node's log had lost records that it had acknowledged.

**Cause.** Recovery synced each file and then read it. But when write-back fails, Linux only notes the error, for one report (`ext4_finish_bio` calls `mapping_set_error`). The pages stay
cached, and are clean. So the sync succeeded and wrote nothing. The simulated disk had hidden this, by dropping such bytes at once.

**Options.**

1. Read with direct I/O. The cache would still differ, and a later write to part of a page would save the rest of it, such as a frame that recovery had not seen.
2. Write back all that was read. That is 10 GB for a large state file, and needs room on a file system that copies on write.
3. Drop the cache only after a failure. The note of that failure would have to go to the disk that has just failed.
4. Sync, drop the file's cached pages, and check that they have gone.

**Fix.** 4: `Disk::reconcile`, for the log, the state file, the identity and the store's seal. The check is needed because `POSIX_FADV_DONTNEED` is only advice: `mapping_evict_folio` passes over a page
that is mapped or in use, and nobody is told. So `mincore` finds the pages that stayed, and they are compared with the device. If they differ, the node does not store, and says why.
A segment is reconciled only if it has an unconfirmed slot, which a failed sync always leaves. So a reload keeps the chunks that are cached.

**Cost.** A restart begins with cold metadata, until the scrub's first reading has been through it. Dropping a state file that was wholly cached took 0.9 s for 3 GB, 2.6 s for 6 GB and 3.3 s for 10 GB,
and 2 ms if none of it was, as after a boot.

**That did not cover** a failed sync of a directory. On ext4 with a journal we expect that to leave the file system read-only; without one, nothing here makes the kernel read the directory again.
That was shown with shell commands on such a file system: after a failed sync, later syncs succeeded, and the device lacked the new name. Linking the file again and syncing did put the name there.
But `e2fsck` then took its inode for an unused one, and offered to clear the entry. So relinking at each start is no fix, and was not built.

**Tests.** `bytes_that_a_failed_sync_left_in_memory_are_dropped_or_refused` on the real kernel, with a page that is mapped. In the simulator,
`a_restart_after_a_failed_sync_vouches_only_for_what_is_on_the_device` and `a_store_that_restarts_after_a_failed_sync_lists_only_what_is_on_the_device`. On real mounts, `baton check run failed-syncs`.
Without the fix (`sabotage="page-cache"`), 4 of 300 seeds failed, each with a log that had lost records, and so did the one trial that was run.

**On real processes,** a second tester had two disks at a time refuse writes under load, for three minutes, and compared every file's cached pages with the device after each restart or reload. No log, state file or image differed.
Three times a page of a segment's table did. It was not decoded: a lost mark of "confirmed" or "unused" would do that, and is harmless. Every confirmed write outlived the dropping of the caches and two more disks.

## A directory, with no journal

**Fix.** At its start a node asks whether `data_dir` is on an ext4 with no journal, and if so reads the kernel's `errors_count`. Unless that is 0 it stores nothing until `e2fsck` has run, which clears the count (`os/src/disk.rs`).
Refusing every disk with no journal would shut out many virtual machines.

ext4 counts a failed write of metadata only at the next change, so the node first touches the directory. A reviewer who had not written the fix (a model) checked that in Linux 6.12's source:
without a journal, `__ext4_journal_get_write_access` calls `ext4_check_bdev_write_error`, and `journal_task` shows `<none>` just then.

**Cost.** Any error since the last `e2fsck` counts, however old or harmless. If `data_dir` is on the root file system, the repair takes a reboot.

**Not covered.** Other file systems with no journal, a machine that hides `/sys`, and the nodes of `baton dev`, which the checker's `failed-syncs` restarts on such disks on purpose.

**Test.** `disks`: `a_disk_with_no_journal_stores_nothing_after_a_failed_sync_until_it_is_repaired`.
