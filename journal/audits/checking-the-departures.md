# Which bugs are not the file system's to fix

**The problem.** Some known issues had been argued to be beyond any FUSE daemon, or no bug at all. Listed among the others, they hid the ones that can be
mended. But "impossible" is a convenient verdict, so each argument was attacked again by a model that had not made it. What stood went to
[docs/departures.md](../../docs/departures.md), with its test. This was done by reading and reasoning: none of the attacks below was built.

Read for it, in public copies of Linux's source and patches: `fuse_dir_operations`, `check_conflicting_open`, `FIONREAD` in `do_vfs_ioctl`, and the patch that added `SB_I_NO_DATA_INTEGRITY`.

## The trick that the arguments had missed

They all ran: "the kernel sends no request, so the daemon cannot even give an error". That skips a step. The daemon is also a local process, and can
*stand in* for other nodes by holding a lock or a descriptor of its own, which the kernel then honours. So each was tried against that too.

| Bug | Attack | Verdict |
|---|---|---|
| F10, `flock` on a directory | The daemon holds an exclusive `flock` on every open directory, watches `/proc/locks` for waiters, and lets go once it has the cluster's lock. | **Stands.** `LOCK_NB` never waits, so it would always be refused, even with no holder anywhere. That turns a call that is right on one node into a wrong one. |
| M11, write leases | A stand-in descriptor for each other node's open. | **Stands.** A write lease conflicts with readers too. Each warm `open` would have to reach every mount that has the file open, so nothing could be opened from a cache. A stand-in that is always there refuses every lease. |
| M11, read leases | A stand-in descriptor that is open for writing, while any other node has one. | **Falls.** `inode_is_open_for_write` refuses the lease, and the stand-in's `open` breaks an existing one. See below. |
| M11, `ETXTBSY` | The same stand-in: its `open` fails where the program runs. | It could be had, but it is **no bug**: POSIX says "may fail", and Linux itself does not guard a mapped library. |
| K3, `FIONREAD` | A size that is always right. | **Stands.** It is `i_size` less the position, with no request and no fanotify event. A node that is out of touch cannot learn the size. |
| K8, `getcwd` out of touch | Drop the directory's name as the window ends. | **Stands.** `getcwd` reads the chain of dentries. With the name dropped it gives `ENOENT`, which is as wrong, and after every blip. |
| L1, `sync`, and `syncfs` of stores | Keep a barrier up for as long as there is a writable mapping. | **Stands.** `sync` does not wait for FUSE at all. A standing barrier stops the flusher, which has killed jobs, and the stores' write-backs start only after it. |
| X12, the position after an append | Answer with a short count, or an error, when the offset is old. | **Stands.** The position is the kernel's offset plus our count, so only a failure leaves it right. That would fail most appends to a shared log. |
| K5, `RWF_NOAPPEND` through `io_uring` | Tell it by its offset. | **Stands** at the one offset that is left, the old end, where the two requests are the same bytes. |
| X3, a frozen machine, `umount -f`, or both processes dead | Pages with a lifetime. | **Stands.** A load from a mapped page runs no code, and only a running process can have the page dropped. |
| X9, `AT_STATX_DONT_SYNC` | | **No bug.** `statx(2)` says that the answer may be approximate. |
| F13, reading other files after losing a lock | | **No bug.** The reads give current bytes, and an advisory lock guards no other file. |
| L5, `fsync` after another node died with a buffer | Fail it after the death of any holder of the write token. | **No bug.** Nobody was told that those writes were saved, and the error would hit healthy appenders whose records are safe, against promise 5. |

## Read leases seemed mendable

It would take these:
- The leader keeps who has each file open for writing, through changes of leader.
- Every `open` for writing of an existing file asks the leader, and waits for each mount that has the file open. That is up to 45 s if a lease's holder is slow, and a window if its node is dead.
- A release reaches the daemon after `close` has returned. So an `execve` on another node must first have the writer's node catch up, or a program that has just been built gives `ETXTBSY`.
- A node that is out of touch must put up a stand-in for every open file, through its supervisor, and that breaks its programs' leases at each blip.

That is a new kind of lock and a cost on a common call, for a call that none of the five promises covers.
The last step then [failed when it was tried](../bugs/caches/m11-running-programs-and-leases.md#mirroring-seemed-not-to-hold) with a plain `open`, which waits for a stopped daemon.
But it [works through `fanotify`](../bugs/caches/m11-running-programs-and-leases.md#read-leases-can-be-mirrored-after-all), so that proof fell. In the end [a change breaks them, and an `open` does not](../bugs/caches/m11-breaking-read-leases.md).

## Zeros has been seen

Its argument was that it had only been read in the source. [It has since been traced](../bugs/caches/zeros-for-a-preempted-reader.md), and was largely mended for `read`, which had been called impossible. So it stays a known issue too.
