# `flock LOCKFILE command` went on after losing its lock

**How it showed.** Two jobs each added a line to a list under one lock. The first one's node was paused, crashed or was stopped, and the
lock passed on. When the node was back, the first job renamed its old copy over the second's, and both exited with 0. `fchmod`, `fchown`,
`futimens`, extended attributes and a reopen with `O_TRUNC` passed too, on the fenced descriptor itself.

**Cause.** A fence failed handles. These requests name none, and ran in the mount's next session.

**Fix.** The fence now applies to processes (`fuse/src/ops/holders.rs`).

- The client remembers the handles that were open on a file when its locks were lost, through handovers and crashes, until their release.
- While there is one, each change waits for a helper thread to look at the descriptors of the caller and its ancestors. A descriptor of
  such a file is copied with `pidfd_getfd`, and a lock query on the copy tells the daemon its handle. So the next holder, on the same node, goes on.
- The change is bound to the session in which it was checked, so a lock that is lost meanwhile fails it.
- A mount that ends with locks stays beneath the next one, and `/run/baton/mounts` says which files they were on (`fuse/src/dead_mounts.rs`).

**Tests.** `fencing`: all of `holders`, but for the one on directories. They cover an eviction, a pause, a reload, a crash, a stop, and a kill
of both processes.

**Cost.** A program must close a lost lock before it can go on, so the checker's programs now do. Meanwhile each change on that node costs
a walk through `/proc`: making a file took 14 ms rather than 1.5, in one run on an overloaded machine.
A file's first lock makes an empty file under `/run`, and every lock reads one link in `/proc`. The handover's format changed.

**What failed.** Refusing whenever any ancestor is unreadable refused everybody, since even root may be denied one. A hidden ancestor now
counts only if it took one of the locks.

**What it does not reach.**

- A descendant that has neither the descriptor nor, any longer, an ancestor with it; and a hidden ancestor whose lock a visible child took for it.
- A node that is not root, once its mount has ended: it [cannot keep the dead one](bug-f7-files-land-beneath-the-mount.md).
  The same goes for a mount that an operator has removed, or `SIGQUIT`.
