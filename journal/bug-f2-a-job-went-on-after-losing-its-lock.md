# F2: `flock LOCKFILE command` went on after losing its lock

**How it showed.** Two jobs each added a line to a list under one lock. The first one's node was paused, crashed or was stopped, and the
lock passed on. When the node was back, the first job renamed its old copy over the second's, and both exited with 0. `fchmod`, `fchown`,
`futimens`, extended attributes and a reopen with `O_TRUNC` passed too, on the fenced descriptor itself.

**Cause.** A fence failed handles. These requests name none, and ran in the mount's next session.

**Fix.** The fence now applies to processes (`fuse/src/ops/holders.rs`).

- The client remembers the handles through which the lost locks were taken, through handovers and crashes, until their release.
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

**Found in review.** Each has a test in `holders` that failed before.

- A program that merely had the locked file open was refused too, with all its descendants. Now only the handle that took a lock counts.
  After a crash that is any handle of the file that has ever asked for one, which costs a bit in the ledger.
- If the mount point was bound to itself, a reload took the live mount for a dead one, and refused the rightful holders.
- After `umount -l` of the dead mount, the holder went on. The record under `/run` now names the node and the mount's unique id.
  The device number would not do, since it passes to other file systems.

**What it does not reach.**

- A descendant that has neither the descriptor nor, any longer, an ancestor with it. `an_orphan_of_a_program_that_has_lost_a_lock_is_refused`
  shows it, and is expected to fail. Linux overwrites an orphan's parent, and after `setsid` no group or session leads back either. Refusing every
  orphan would refuse all daemons. Following every `fork` on the machine has not been attempted.
- A hidden ancestor whose lock a visible child took for it.
- A dead mount that has been unmounted, as that of a [node that is not root](bug-f7-files-land-beneath-the-mount.md) always is, if Linux is older
  than 6.8, there is no record under `/run`, or the holder reached it through a bind mount or another mount namespace.

On a dead mount nobody can ask which descriptor took a lock, so there every descriptor of the locked file still counts.
