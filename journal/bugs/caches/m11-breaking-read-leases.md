# M11: another node's change did not break a read lease

**The problem.** A program that caches a file under a read lease kept the old bytes for good when another node changed it. [Two proofs that nothing could be done](m11-running-programs-and-leases.md) had fallen.

A cure was to make no right call wrong, which includes a lease with no writer anywhere. It was to let no holder stall other nodes, and to add no round trip to a warm `open`, a create, or an append to a shared manifest.

**What such a program needs** is promise 2: word of each saved change before the writer is told that it is saved. It needs no word of an `open`. And each change already refreshes every mount that has the file open.
So the refresh now ends by breaking the file's leases. No message is new, and the leader knows nothing of it.

**Tests.** `mappings`: `leases::*`. All eight failed without the break. Seven pass with it, and the other shows a departure.

## The parts

| Question | Chosen | Not chosen |
|---|---|---|
| How to break | An `open` with access mode 3 and `O_NONBLOCK`. Linux breaks leases for any mode but `O_RDONLY`, and counts a writer only for modes 1 and 2. So it cannot fail an `execve` or a new lease. If there is no lease we refuse the `OPEN`, so `inotify` sees nothing | `O_WRONLY`, or a `fanotify` event's descriptor: both count as writers |
| When | After the pages have gone | Before: the holder could take a new lease and read the old pages |
| Which refreshes | Those that bring a version of the content which is neither this mount's own nor already announced. That version is in the handover and the ledger | All: each election, reload and blip would break every lease |
| Is there a lease? | An eBPF program at `generic_add_lease` counts the mount's attempts. With none, nothing is done. Files that were open before it was attached are always tried | `/proc/locks` at each refresh: it takes a lock of the whole machine's. A map of files: more code, to save a fraction of a millisecond where leases are in use |
| Has the holder let go? | `/proc/locks`, for 1 s at most, and only after a lease was hit | Linux's 45 s: a `close` gives `EIO` after 15 |

Two things were wrong at first:
- The wait repeated the `open` until it met no lease. A holder that took a new lease at once had that broken too, for the whole second.
- Mode 3 needs the right to write, which a read-only file system refuses. So `ro` is now a flag of the mount alone, as it already was when a restart added it.

## Numbers

Linux 7.3, five nodes on two cores of a busy machine, dev profile. Three alternating runs with and without the break, medians of 300. The file is open for reading on another node.

| Open, append and close | Without | With |
|---|---|---|
| No lease has been taken on the reader's mount | 2.79, 3.09, 2.98 ms | 2.27, 3.60, 3.13 ms |
| One has, and is gone | 2.57, 3.83, 2.80 ms | 3.41, 3.81, 3.71 ms |

Once each: it took 42 ms with a holder that let go at once, 316 ms with one that took 300, and 1,011 ms with one that never did. 373 runs of a program all succeeded while 300 appends on another node had its leases looked for.
A file's first `open` also writes one more entry in the ledger. That was not timed by itself.

## What stays a departure

**A lease is not refused, nor broken, for a mere `open` on another node,** even in touch. Both experiments took place inside the window, with the file open for reading on node 4:

| Stopped | Calls | Result |
|---|---|---|
| Every daemon but node 0's | Node 0 opens a quiet file for writing, and node 4 then takes a lease | Both succeeded, in 0.6 ms together |
| Node 4's daemon | The same, for a manifest that four nodes have been appending to | Both succeeded, in 7 ms |

So an `open` does not wait for the reader's node, and the lease is decided by what that kernel already has. Just after the `open`, that is the same as if there had been none. A stand-in that is there then is also there with no writer, and refuses
a right lease. The only way out is for each `open` for writing to wait for every mount that may have the file open, which is a further round trip in each append to a manifest. Doing so only for leased files does not help: the lease
to be refused does not exist yet, and one that does is granted before any daemon hears of it.

The half that needs no such wait was built, in the commit "Try refusing leases beside another node's writer". An `open` for reading asked the leader for writers, and the daemon kept a stand-in while there was one. One run each, of 20 tries:

| | Without | With | Right |
|---|---|---|---|
| A read lease is refused, and the writer opened first | 0 | 20 | 20 |
| A write lease, likewise | 0 | 20 | 20 |
| A read lease is refused, and the writer opened second | 0 | 0 | 20 |
| A write lease is refused beside another node's reader | 0 | 0 | 20 |
| A read lease is refused just after the writer's `close` | 0 | 20 | 0 |
| `inotify` shows `IN_CLOSE_WRITE` while the writer is still at work | no | yes | no |
| A warm `open` and `close`, median | 44 µs | 182 µs | |

It was removed. A stand-in from `fanotify` would spare `inotify`. But the false refusal stays, since the writer's daemon hears of a last `close` only after that has returned.
And the manual says that a lease is granted beside another node's writer, so a program that caches a growing log would fail.

**Out of touch, the break comes only as the node catches up.** With the holder's daemon stopped, another node's `close` returns after a window, as promise 5 needs, and `F_GETLEASE` still gives `F_RDLCK`.
A node that hears nothing cannot tell that from a run with no writer. The supervisor [could break every lease](m11-running-programs-and-leases.md#read-leases-can-be-mirrored-after-all) as the window ends, but it would do so in both runs:

| A holder with no handler, and no writer anywhere | Result |
|---|---|
| Its daemon is stopped for 3 s | It keeps its lease, and exits with 0 |
| Its lease is broken, as that precaution would | It dies of `SIGIO` |

The daemon's half of that was built, in the commit "Try breaking every read lease as a node falls out of touch". In one run with a node cut off for 6 s, a lease on a file that another node changed was gone in time, which it is not without.
But the holder of a lease on a file that nobody touched died of `SIGIO`, where the manual promises that its lease outlasts a blip. It was removed.

So this is a choice between two wrong answers, and not an impossibility. We kept the call that is right today. A program that reads a byte before it trusts its lease gets neither, since the gate holds that read until the break.

## Write leases

A write lease is broken in the same way if its descriptor is read-only. Another node's reads break nothing.

## What a tester tried

Seventeen kinds of change, and nine calls that must break nothing, each met six kinds of holder, such as one on a read-only mount. Then three writers ran against six caching holders for 165 s,
most of it through reloads, pauses, cuts and restarts. In 800,000 checks no cache lacked a saved change, and no quiet file lost its lease. Three things were wrong:

| Find | Cause | Now |
|---|---|---|
| A lease outlasted another node's `munmap` by a moment, if the `close` had come first | That waits only for a purge, and only a refresh broke leases | A purge breaks them too. It waits for no holder, which could cost a second for each write-back. The refresh that follows may break a new lease once more |
| A read-only node wrote to the tree, through a bind mount that root had remounted `rw` | `ro` had become a flag of the mount alone | The daemon gives `EROFS` too. A read-only file system would have no lease broken |
| A lease outlasts another node's `syncfs` by a moment | A barrier waits for commits and not for refreshes, and only the first is promised | The manual no longer says that a lease covers every saved change. Settling there was not tried: the flusher sleeps on the barrier meanwhile |

The tests of the first two failed before: `leases::a_munmap_that_follows_the_close_breaks_a_read_lease_on_another_node_before_it_returns`, and `mounting::a_read_only_node_refuses_changes_through_a_bind_mount_that_lacks_the_flag` in `guards`.
Before Linux 6.16 the purge can come when another node first uses a page of a writable mapping, so a lease can then be broken with no change, as by a local writer's `open`. That was not run.

## `syncfs` settles too

The third find had two causes. A [barrier](l1-syncfs-saves-nothing.md) was lifted once its writes were committed. And a change that is committed at once, such as an append, a patch or `O_TRUNC`, put none up.

| Option | Verdict |
|---|---|
| Settle each such change before it returns | A further round trip in each append to a shared manifest, and in each write under a lock. It is what happens while no barrier can go up |
| Break leases at the recall, before the commit | The holder can take a new one, and read the old bytes |
| **Settle before a barrier is lifted, and put one up for a committed change that is unsettled** | Chosen. If the last such change needed one, the next goes up while its commit is under way |

A file that no other mount may have open costs nothing more. Others cost up to four barriers a second for the mount, and one `Settle` a file for each. That was not timed.
The flusher now also sleeps through a slow holder's second, or a dead reader's window. A file that cannot be settled for 15 s fails `syncfs`, and then fails later barriers at once, as one does that cannot be committed.

`leases::each_kind_of_change_on_another_node_breaks_a_read_lease_before_its_syncfs_returns` failed before, for three of its five changes. In the other two the leader's own refresh won the race.
