# A gate instead of false sizes

**The problem.** `sendfile` and `splice` compare their offset with the kernel's size, and ask nothing at the end. On a node that is out of touch that size is old. The supervisor used to raise it
beyond 2^62, so that every call had to ask. That left the old end in three cases ([K3](../../bugs/caches/k3-old-size-and-pages.md)), needed a quiet file and could be undone by a reply ([K14](../../bugs/caches/k14-pages-filled-out-of-touch.md)),
killed appenders ([K16](../../bugs/caches/k16-appender-with-a-size-limit.md)), and took `ptrace`, a range of refused offsets and a look at each reader's stack.

**The choice.** One `FAN_ACCESS_PERM` mark on the file system, which ignores its own event while it is open (`fuse-sys/src/gate.rs`). The supervisor shuts it 100 ms before the window ends. The daemon *doubts* each open
file after a lapse or a void of its tokens, and the gate stays shut from the end of that window until the last has been refreshed. Meanwhile it takes each waiting call from the queue, refreshes that call's file, and lets it go.
The old design is last whole just before "Hold reads at a gate while out of touch, instead of inflating sizes".

| Option | Result, on a toy FUSE daemon and Linux 7.3 |
|---|---|
| A BPF hook with a deadline | The kernel loads no LSM, fentry or fmod_ret program. |
| `FOPEN_DIRECT_IO` for every file | `sendfile`, `splice` and AIO still use the old pages or size. |
| Aborting the connection | Mappings and `sendfile` stay old, and no purge is taken afterwards. |
| The gate | Every read waits, through bind mounts, overlays, AIO and `io_uring` too. |

## The calls that do not pass it in time

| Call | With the gate alone | What was built |
|---|---|---|
| a lock from `SEEK_END` | It starts at the old end. | The daemon reads the caller's `struct flock` and reckons again. It looks only if the file may be behind, or a lapse has ever moved its end, since a caller can be late by any time. It used to give `ESTALE`, and through a descriptor that cannot read it started at the old end. |
| an append | The bytes are right, but the position was 6 where it should be 9. | The supervisor takes the lock of each file that is [open for writing](../../bugs/caches/x12-position-after-a-lapse.md) there, with a call that the daemon answers after the refresh (`supervisor/appenders.rs`). An error instead would have cost `stdio` its line. |
| a seek to the end | It asks, and is right. | Nothing. |
| `copy_file_range` | It has cut its length to 0, and reports the end. | `EPERM`, only if its offset lies among the bytes that the lapse has hidden. It used to wait. A recorder that copies the saved tail of a growing file met it 10 times in 17 blips, before [the change below](#a-copy-that-is-under-way). |
| a load beyond the old end | `SIGBUS`. It used to wait. | A page of a doubted file is filled only after the refresh, so a program that learns of the growth from the mapping finds all of it. One that learns elsewhere still gets `SIGBUS`: `filemap_fault` tests the size before it takes any lock or sends anything. Only a false size could help. |
| any read of a dead mount | The gate goes with its last descriptor, and `sendfile` reports the old end for ever. | After the last purge each open file's size is raised once, so that every call asks and gets `ENOTCONN`. A process that stayed to keep the gate would give `EPERM` to every `read` instead, and fail open if it were killed. |

One gap is known. A `copy_file_range` whose thread is kept off the processor between its look at the size and the gate, for the whole of a refresh, can still return 0.

## A copy that is under way

`cp` repeats `copy_file_range` until it gets 0, and fails at an `EPERM` after the first byte. Its second call begins exactly at the old end, and was refused in two ways. It could begin after its file's refresh, with the right
size, but find the gate still shut: the gate does not show a call's length. For the same reason an `fstat` beforehand, which we advised, did not help. Or the first call's `WRITE` was answered before the refresh.

Now the daemon notes the kernel's size whenever it answers a thread about a doubted file, and refuses only beyond that. And it answers a copy's `WRITE` only once the source has been refreshed (`ops/gate/copies.rs`).
The three tests `gate::a_copy_*` gave `EPERM` before. Through six stops and cuts of 3 s, three loops of `cp` on a growing file failed 3 times in 627 before, and never in 642 after.
What is left is a thread that spends the start of the lapse outside any such call, and then copies from the old end.

| Option for what is left | Result on Linux 7.3 |
|---|---|
| An error after which callers try again, such as `EINTR` | Of the numbers 1 to 255 the gate takes only `EPERM`, `EIO`, `EAGAIN`, `EBUSY`, `ETXTBSY`, `ENOSPC` and `EDQUOT`. |
| Let the call go after the refresh | It returns 0, which is a wrong answer. |
| Trust a call that was not queued when the refresh ended | Not built. It would widen the gap above. |
| Restart the call with `ptrace`, or raise the size | 79df4b7 shows that each mechanism works. They are what the gate was built to be rid of. |

A load beyond the old end has only the raised size. On a marked file of three bytes, a load from the second page raised `SIGBUS` and queued no event. With the daemon stopped it fails at once, so it sends no request either
(`gate::a_load_beyond_the_old_end_during_a_lapse_waits`).

## A write lease

Taking a call opens its file, which breaks a write lease (`F_SETLEASE`, which Samba can take). That `open` waited for the holder, and the holder at the gate. One thread takes all calls, so after a
stop of 3 s every waiting reader on the node stood until Linux took the lease away, 45 s later. At 79df4b7 both reads returned at once.

| Option | Result |
|---|---|
| Open with `O_NONBLOCK` (built) | No other reader waits. Linux refuses the holder's call with `EPERM`. `read` on the gate then gives `EAGAIN` as for an empty queue, so `poll` tells the two apart. |
| More threads, each taking one call | Not built. The holder would be right, but only after 45 s, and a reload would wait for it. |
| Take calls without an `open` | `O_PATH` gives `EINVAL`, and so does every flag of `fanotify_init` that would report a file by its handle. With `FAN_REPORT_FD_ERROR` the holder still gets `EPERM`. |
| Close the group with the call still queued | The read is right, and the lease whole. But every other call in the queue goes unjudged too, so a copy would report the old end. |
| Exempt leased files by marks of their own | Not built. Making a mark checks the file's permissions, which asks the daemon that is stopped. |
| Borrow the holder's descriptor, and give its lease up while the call is taken | Built, in the commit "Try lifting write leases while calls are taken from the gate", and removed. After a stop of 3 s the read was right in 5 runs of 5, against none. But each time `F_GETLEASE` showed no lease for a moment, with no signal. In 1 run of 3 a rival's `open` passed in that moment, before the holder could save what it had cached. That is worse than an error. |

`gate::a_reader_with_a_write_lease_holds_up_no_other_reader_after_a_lapse` failed before. `a_reader_with_a_write_lease_waits_through_a_lapse` is expected to fail.
We expected a named pipe with no writer to block that `open` too, but its reads do not meet the gate.

## What it costs

Calls a second of one thread, for 4 KiB of a cached file. Release builds of 79df4b7 and of this design ran alternately on four cores of a machine with a load average of 80, so trust only the ratios.

| | Before | Open gate | Shut gate |
|---|---|---|---|
| `pread` | 21,400 to 23,200 | 55,300 to 62,900 | 2,400 to 3,700 |
| `sendfile` | 1,210,000 to 1,390,000 | 990,000 to 1,100,000 | 3,000 to 4,800 |

A read no longer costs a look at its caller's stack. A cached `sendfile` pays about 0.2 µs for the mark. One file that cannot be refreshed keeps the gate shut for the whole node, and so does a mount that has been
detached and had no file open. Reads that go past the page cache used to go on without the council, and now wait like the others. Each node takes one of its user's 128 `fanotify` groups.

## What failed, and wrong guesses

- **A thread with its own table of descriptors took the calls.** A dead daemon's calls can be answered only by their descriptors' numbers, and this kept those below 4,096. But such a thread cannot wake a task, could not be
  started in a shortage, and took an idle node over its limit of threads. It is in the commit named above. A pool thread does it now, and the supervisor tries a million numbers if the daemon died with any call in hand.
- **We meant to park every request until the mark was made**, since Linux decides at the open whether a file is ever gated. One that held the root's lock would have kept us from the door. Holding back `GETATTR` is enough.
- **A lock that waits through a reload** would have been reckoned again, to another range than the one in the shard's queue. The ranges now go with the handover.
- **The mark switched `ETXTBSY` off**, which only pjdfstest noticed. Linux gives a file under `FAN_ACCESS_PERM` the mode of one that a storage manager may have to fill, and lets such a file be written while it runs.
  The daemon now refuses that itself (`ops/programs.rs`; `programs::*` in `calls`). Unlike Linux, it also keeps a program's ELF interpreter from being written.
  Read-ahead and fault-around are as before: a mapped pass over 128 MiB with no cached page took one major and about 2,050 minor faults on both builds, in 0.09 to 0.30 s before and 0.12 to 0.35 s after, beside a compiler.
- **Three tests were made stricter, and failed**: a node that owns a file's pages makes the writer wait for its lease, after which `EIO` is right. They allow an error again, as before.

**Tests.** `mappings`: `gate::*` and `lapses::*`. On 79df4b7 these fail: the three with a lock from the end, `no_size_is_false_*`, the limit on file size, the dirty last page, the program that keeps closing, and those with both processes stopped.
The two that check an append's position fail if the supervisor cannot take the lock. A run of 100 s with 25 stops, cuts, reloads and crashes of one node checked 7,253 reads and seeks there against another's `fsync`. None was
old or failed, and the only 3 of 940 appends that failed met a crash. Nothing of this has been run on a kernel before 7.3, but for the toy on 6.1 and 6.12.

## What a tester tried

A model that wrote none of this spent about a quarter of an hour on real five-node clusters. One node grew, cut, rewrote and replaced files, and published each `fsync`. Seventeen programs on another checked `pread`, `sendfile`,
`splice`, `copy_file_range`, `cp`, shared, private and locked mappings, `execve`, appends, seeks and locks from the end against that. Some ran as another user in a pid namespace, and in one run one more read through a bind mount.

| Attack | Result |
|---|---|
| About 65 faults of 2 to 5 s, in 5.5 minutes: stops of one or both processes, whole, partial and one-way cuts, three nodes stopped, maintenance, reloads, a killed supervisor, crashes. One cut of 13 s. | Nothing was old, but between the death of both processes and the next start. Of the short faults that killed no daemon, one failed a `cp` of the growing file with `EPERM`. |
| 1,500 readers at the gate, on as many files with appenders; an overlay and a loop device on the mount | After a stop of 3 s all were right within 1.3 s. |
| Open files deleted during a cut of 18 s; a mount detached by `umount -l` | The gate opened again, and the detached mount's reader was right. |
| Running and rewriting programs in loops, through 12 reloads and 7 crashes | `ETXTBSY` was neither lost nor left behind. Unlike 79df4b7, access mode 3 counts as writing. |
| A write lease | [It held up every reader](#a-write-lease). |
| The supervisor killed while the daemon is stopped | `sendfile` gave the old end, as at 79df4b7. |
| The position after an append, when another node had added 3 bytes | It was 3 too low if the file was open only for writing, as at 79df4b7. So it was after a first `RWF_APPEND`, **which 79df4b7 got right**. |

Holding the lock of every file that is open for reading and writing should mend the last. That was [built later](../../bugs/caches/x12-position-after-a-lapse.md).
With no fault, on a loaded machine and a dev build against a release build, `open` took 0.22 ms on both, `execve` 2.5 against 2.8 ms and a cached `pread` 74 against 59 µs, in one run each. No machine or control group was frozen or suspended.
