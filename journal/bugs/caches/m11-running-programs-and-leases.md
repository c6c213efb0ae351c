# M11: `ETXTBSY` and file leases knew only of one node (partly fixed)

Found by a tester of the mount.

**How it shows.** A program that runs on one node can be opened with `O_TRUNC` on another, and then dies of `SIGBUS`. And `F_SETLEASE` grants a lease while another node has the file open for writing, and no other node's `open` breaks it.

**Cause.** Each kernel keeps its own count of writers, and checks both against that.

## `ETXTBSY`

**Fix,** from level 8. An `execve` reaches the daemon as an open with a mark. The mount counts that use, or a writer's, and then has the file's leader ask the other mounts that hold its token or watch it (`shard/src/leader/programs.rs`).
Of two that race, at least one finds the other. The leader remembers that a program has no writer until one asks or the inode changes, so a farm's starts are not each put to the whole farm.

A lock in the log for each running program was the other option. It would hold while a node is out of touch, but costs two commits for each run, and a dead node's programs could not be replaced for a lease.

**Cost.** One round trip for each `execve`. Opening an existing file with an `x` bit for writing asks its other users twice. Either can wait a window for a silent mount. Other files cost nothing. None of this was timed.

**What is left.** A mount that is out of touch is not waited for. Nor is anybody asked about a file with no `x` bit left.

**Tests.** `small_print`: `a_program_that_runs_on_one_node_cannot_be_opened_for_writing_on_another` and `a_program_is_busy_on_other_nodes_just_while_it_is_written_or_run` failed before.
The rest of this page is about leases, for which `a_read_lease_is_refused_while_another_node_has_the_file_open_for_writing` is expected to fail.

## What decides a lease

FUSE has no request and no flag for leases. Before Linux 7.0 it has no `setlease`, so `fs/locks.c` falls back on `generic_setlease`. From 7.0 a file system must opt in, and the patch
"fuse: add setlease file operation" does that for every FUSE file. We read three versions of the check (`check_conflicting_open`, lately `lease_open_conflict`), and they agree. Only these refuse a lease to a file's owner:

| What | Can a daemon use it? |
|---|---|
| `fs.leases-enable` is 0 | No. It is for the whole machine, and so fails right calls on every other file system |
| A security module's `file_lock` hook | Only if BPF programs may attach to it, which our kernel refuses |
| Another descriptor is open: for writing, or for a write lease any at all | Yes, as a *stand-in* |
| Another lease on the file is being broken | Yes, with a lease of its own |

Only an `open` or a `truncate` on the same kernel breaks one. So a cure must either mirror other nodes' descriptors by stand-ins, or refuse every lease. We tried the parts of both on a
mount under Linux 7.3, with a script in the daemon's place.

## Mirroring seemed not to hold

A stand-in that is open for writing does refuse both kinds with `EAGAIN`, and its `open` breaks a lease. But the node must act before another node's `open` returns. With its daemon stopped:

| Step | Result |
|---|---|
| Another node opens the leased file, rewrites it and closes it | It succeeded after 1.7 s. The holder got no signal, and `F_GETLEASE` still gave `F_RDLCK` |
| A new lease of either kind, while another node has the file open for writing | Granted at once. The call sends no request and passes no [gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md) |
| A second process opens a stand-in, as the supervisor would | It stuck in `fuse_permission`, before the kernel looks at leases. The signal came only once the daemon ran again |

To make the other node wait instead would break promise 5. So the stand-in must be there before the daemon stops, which can be at any time. That is to refuse every lease.

## Refusing every lease fails right calls

The only error to be had is `EAGAIN`, which says that somebody else has the file open. A program that uses a lease to learn that a file's writer has finished would wait for good, even if the file is
never used on another node. Release 0.1.0's manual says that leases "know only of this node", so such a program follows it, and works. This is [F10](../fencing-and-locks/f10-flock-on-a-directory.md)'s verdict again. Each way has further harm too:

| Stand-in for every open file | Read lease | Write lease | Further harm |
|---|---|---|---|
| `O_PATH`, or access mode 3 | granted | granted | |
| Open for reading | granted | refused | |
| Open for writing | refused | refused | `inotify` showed `IN_OPEN` and `IN_CLOSE_WRITE` for a file that nobody wrote. Before Linux 6.14 `execve` gives `ETXTBSY`, as it did here for a local file with no permission mark |
| The same, made by `fanotify` | refused | refused | `inotify` showed nothing. `execve` is as above |
| Open for reading, with a lease that is left half broken | refused | refused | `execve` worked. An `open` for writing with `O_NONBLOCK` gave `EAGAIN`, which failed `truncate(1)` |

A stand-in must also be there before the first `open` returns. That took a warm `open` and `close` from 93, 97 and 105 µs to 271, 172 and 177 (medians of 1,000, alternating, a loaded machine).
Keeping stand-ins after the last `close` would save that for recent files, at a descriptor each in the supervisor, so that they outlast a crash.

The nearest to a cure is thus `fanotify`'s stand-in, from Linux 6.14. It would trade a wrong answer across nodes for a wrong answer on one. We did not build it.
An admin who would rather have no leases at all can set `fs.leases-enable` to 0, which by the source gives an honest `EINVAL`.

## Read leases can be mirrored after all

A review refuted the step "nobody can open a stand-in while the daemon is stopped". Reading a `fanotify` event opens its file with `dentry_open`, which checks no permissions. That raises the count of writers and breaks leases
before FUSE is asked. So a script queued one event for each of two files, in groups that open with `O_WRONLY`, and read them once the daemon had been stopped for 2.5 s. In one run under Linux 7.3:

| File | Result | Where the reading thread waited |
|---|---|---|
| With a read lease | The holder had its signal after 0.6 ms, and `F_GETLEASE` gave `F_UNLCK` | `__break_lease` |
| Open, with no lease | A new read lease gave `EAGAIN` | `fuse_open` |

So the supervisor could put up stand-ins as a window ends, at one thread for each open file. A node that is in touch needs [the rest of the design](../../audits/checking-the-departures.md#read-leases-seemed-mendable), which is not built.
Read leases were therefore a known issue, until [changes were made to break them](m11-breaking-read-leases.md). Write leases stay a departure, since every `open` for reading would have to reach the other mounts.
