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
- Linux overwrites an orphan's parent. So the daemon notes each birth on the machine from the kernel's process events connector, and leaves that record
  to its successor under `/run` (`fuse/src/descent.rs`). A caller's true forebears are looked at like its present ones, and an orphan of the job that took
  the lock is refused while the job's descriptor is open.
- Births are missed while no daemon runs, when the queue overflows, and where the connector is denied. Such a process counts as the job's unless it is older
  than the job, or its parent cannot have adopted it: only a forebear of the job or the first process of a pid namespace can. Linux does not show who is a subreaper.

**Tests.** `fencing`: all of `holders`, but for F10's. They cover an eviction, a pause, a reload, a crash, a stop, and a kill of both processes.

**Cost.** A program must close a lost lock before it can go on, so the checker's programs now do. Meanwhile each change on that node costs
a walk through `/proc`: making a file took 14 ms rather than 1.5, in one run on an overloaded machine. Meanwhile, too, programs in doubt are refused although
innocent: a few that began in a gap, or, on a node in a container or (on Linux 7.3) without root, nearly all that began after the job.
A handle's first lock makes an empty file under `/run`, and every lock reads the taker's status in `/proc`. A lock through an inherited descriptor waits for a
helper thread to look at the taker's ancestors, and gives `EIO` if that fails. Each daemon has a thread that wakes up to 20 times a second while processes are being born, and
reads all of `/proc` when it starts. The formats of the handover and of the record under `/run` changed.

**What failed.** Refusing whenever any ancestor is unreadable refused everybody, since even root may be denied one. Refusing every
process that may have been adopted would refuse each new login and service, so that is only the fallback. A mark in the job's unused `RLIMIT_LOCKS`, which
children inherit, missed orphans that had reset it or were older than the lock, and jobs that could not be marked.

**Found in review.** Each has a test in `holders` that failed before.

- A program that merely had the locked file open was refused too, with all its descendants. Now only the handle that took a lock counts.
  After a crash that is any handle of the file that has ever asked for one, which costs a bit in the ledger.
- If the mount point was bound to itself, a reload took the live mount for a dead one, and refused the rightful holders.
- After `umount -l` of the dead mount, the holder went on. The device number alone would not identify it, since it passes to other file systems. The
  mount's unique id was tried, but needs Linux 6.8 and differs for a bind mount. The record now has the inode number of the superblock's entry in
  `/sys/class/bdi`. That has been run only on Linux 7.3. A holder outside the daemon's pid namespace counts until that entry has gone.
- A reload or a crash forgot who had opened a file, so a hidden opener's job went on. The opener is now in the handover and in the ledger. Counting all hidden
  ancestors was tried instead: it took in every process up to `init`.
- An opener that had passed the file on and closed it, such as a farm's agent, counted as the job, and its other jobs' orphans were refused.
- A program that mapped its locked file and closed the descriptor still had the `flock`, and went on when that was lost. A job's mapping of the file now counts like a descriptor.
- The report of a birth names the parent, so a worker that a job or its orphan had made with `CLONE_PARENT` went on. A socket's filter runs in the thread that forks, so an eBPF
  filter now notes the true creator (`fuse-sys/src/forks/creators.rs`). That costs a `bpf` call for each birth.
- An orphan whose birth was missed went on if it was older than the job, though its forebear had the descriptor too. The first change after a loss now waits for a look at every process's
  descriptors (0.6 s with 600 processes, on an overloaded machine), and whoever may descend from a process that has the lost one is refused. A process whose descriptors
  cannot be read is passed over. If the look hangs, as on a dead NFS server's file it might, changes give `EIO` until the lost lock is closed.

**Found by reading.** Reports that came just after an overflow were read before the numbers had been put right, so they could name a dead process as the parent. They are now dropped, and the test is in `fuse-sys/src/forks.rs`.
**With no test:** on the kernels of [F11](f11-execve-could-hang-the-mount.md), a process that is stuck in `execve` holds up the reading of `/proc` at a start, and with it every change while a lost lock is open.

**Before Linux 6.10** a socket's filter may not call `bpf_get_current_pid_tgid`. We took that to mean that it cannot know its process, and used the fallback below, which refused innocent programs in the job's control group.
But with `CAP_PERFMON` it may call `bpf_get_current_task` and `bpf_probe_read_kernel`, so it now reads `task_struct.tgid` where the first program is refused.
`an_opener_that_has_passed_the_file_on_is_not_part_of_the_job` failed on Linux 6.1 before, and passes there now.

**Where `bpf` is denied,** a `CLONE_PARENT` worker went on. There a birth is now on record as made by its parent or by any child of that.
It leaves the same doubt as a missed birth, but only within the control group that the job was in when it took the lock, or is in now (`fuse/src/descent/group.rs`).

| Option | Why not, or why |
|---|---|
| Refuse all that the job's parent has started since | It refuses an agent's every later job, wherever that runs. |
| Make the job its control group, and drop the record of births | It would refuse older programs in the group too, and be less exact on new kernels. |
| Read the group only at the loss | The job's first process may have ended by then. |
| **Younger siblings within the group** | Exact where each task has a group. It costs a read of `/proc` at a handle's first lock, on such kernels only. |

`a_node_that_cannot_use_bpf_refuses_a_jobs_younger_siblings_within_its_control_group` denies `bpf` with seccomp, and failed before. All of `holders` was also run once in that way, with a group for each job.
One more test then failed, as it must: in `an_opener_that_has_passed_the_file_on_is_not_part_of_the_job` two jobs share a group. A sibling that is put in another group counts as no part of the job.

**Who is not a child.** A process that the job asks a service to start counts only if it has the descriptor.
Nothing in the kernel ties it to the job, and it may as well run on another node. The commit "Try refusing a lost lock's user every change by a younger process" went by the user instead.
On a cluster, after an eviction, an unrelated `touch` by that user got `EIO`, and so did the lock's rightful next holder. Both succeed without it. A farm runs all its tasks as one user, so it was removed.
`holders::a_worker_that_a_service_has_started_for_a_job_is_refused_with_it` is expected to fail. There the order goes through a named pipe that the job has closed, so no trace of the job is left.

On a dead mount nobody can ask which descriptor took a lock, so there every descriptor of the locked file still counts. And the orphans of a job that has unlocked a file but
not closed it can be refused while another job's lock on that file is lost.

**An outside attack** gave a job 24 workers without the descriptor, by chains of `fork` and `CLONE_PARENT`, made before the lock, under it and after its loss. With and without `bpf`, all got `EIO` after an eviction, a crash and a reload.
