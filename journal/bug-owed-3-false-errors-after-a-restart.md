# owed-3, owed-4: false errors after a restart (open)

Found by an outside tester (a model) of [the fix that made a loss outlast its mount](bug-user-1-an-exit-used-up-the-error.md), which brought both. Neither has a test, and no fix has been tried.

**owed-3.** Read a file through a `PROT_READ` mapping of an `O_RDWR` descriptor, as SQLite does with `mmap_size`. Kill the daemon so that the mount ends, and start it again. The file's next `fsync` gives `EIO`.
`would_owe` in `fuse/src/ops/debts.rs` counts every page that is cached while a handle could store. Asking the kernel whether the file has a shared mapping would narrow that, but `mprotect` can make any such mapping writable.

**owed-4.** Lose a write by a long pause, and never `fsync` that file. The first `syncfs` after every later stop and start gives `EIO`, since `inherit_debts` takes each listed file for a new loss.
The list could mark the losses that `syncfs` has reported.
