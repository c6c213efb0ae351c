# owed-3, owed-4: false errors after a restart (partly open)

Found by an outside tester (a model) of [the fix that made a loss outlast its mount](../caches/user-1-an-exit-used-up-the-error.md), which brought both.

**owed-3.** Read a file through a `PROT_READ` mapping of an `O_RDWR` descriptor, as SQLite does with `mmap_size`. Kill the daemon so that the mount ends, and start it again. The file's next `fsync` gives `EIO`.
`would_owe` in `fuse/src/ops/debts.rs` counts every page that is cached while a handle could store. Asking the kernel whether the file has a shared mapping would narrow that, but `mprotect` can make any such mapping writable.
But the purge that ends a dead daemon's mount writes every dirty page back. So the list now marks a debt that rests only on possible stores, and the supervisor or sentry voids it if it has met no write-back of that file (`fuse/src/supervisor/ending.rs`).
`fsyncs::nothing_is_owed_for_a_file_that_was_only_read_through_a_mapping` in `losses` failed before.

That leaves mounts which end with no such purge, and kernels before 6.16, where a purge can end before a write-back has been sent. The first `syncfs` also fails if the mount has survived the crash.

**owed-4.** Lose a write by a long pause, and never `fsync` that file. The first `syncfs` after every later stop and start gave `EIO`, since `inherit_debts` took each listed file for a new loss.
The list now marks the losses that a `syncfs` has reported. The kernel reports them without asking, so an eBPF program reads the superblock's `s_wb_err`, each second while one is owed, and at a stop.
To mark a loss as soon as the kernel has it would drop one that nobody had asked about. A `syncfs` of our own would use the report up.
The test is `syncfs::an_old_loss_is_reported_after_a_stop_only_if_no_syncfs_has_reported_it` in `losses`.
