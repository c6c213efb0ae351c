# A lock is passed on before its unlock is logged

**Problem.** `locks` did 365 increments a second against MooseFS's 534. An increment was two commits in a row, the write and the unlock,
and [we had put the floor at 500](../../measurements/what-a-commit-costs.md). Nothing that made a commit cheaper could close that gap.

We had dismissed granting the lock early: if the leader died, the log would still name the old holder. That was true, but we had not asked
who could tell.

## The idea

The queue is in the log already. While A holds an exclusive lock, and B is the first waiter for just the same lock, every possible future
of the log gives it to B next. A's unlock, the repeat of it, and the end of A's lease all serve B in the very entry that frees the range. The
only thing that the log does not know is that A has finished, and A itself can vouch for that. So the leader tells B as soon as the unlock
*arrives*. The unlock is still answered only when it is on three disks (I1), and it shares the sync of B's write.

These are the ways in which that could go wrong, and what closes each. With the first four taken out, four tests failed, one written for each.

| If the unlock is lost with its leader | So |
|---|---|
| A's call fails with `EIO`, A locks again, and finds the lock still its own. | The unlock is *final*. A's mount repeats it for as long as the session lasts, and that owner's other requests wait. |
| B's unlock comes first and does nothing. Then B is granted a lock that it never releases. | B's next request names its ticket, and waits until that has left the queue. |
| A write that A gave up on lands after B's read. | Nothing passes early until the log refuses all that A has abandoned. |
| B's lease expires. Fenced waiters used to be dropped at once, before the expiry had settled (I3). | They now stay until it has, as holders do. |
| `F_GETLK` names A while B is at work. | The two locks are the same, and other nodes are told no pid. On A's and B's nodes the question waits. |
| A deposed leader has missed A's downgrade. | The unlock names the latest term that A knows. |

The scripts are in `sim/tests/cluster/handoffs.rs`. `shard/src/state/tests/heirs.rs` tries random futures of the log.

## Measured

Eight nodes on 14 cores of a 32-core VM whose other cores and disk were busy, so the rates are low. The variants were in one build, and took
turns of 1 s in random order.

| | increments a second | daemons' CPU, ms each |
|---|---|---|
| the unlock is logged first | 228, 238, 249, 141 | 5.7 |
| passed early, the unlock logged at once | 311, 390, 340, 310 | 5.0 |
| **passed early, the unlock waits up to 2 ms for the next write** | 320, 332, 328, 317 | 4.0 |
| half an hour later: logged first | 210, 203, 203, 190 | 6.6 |
| and **as shipped** | 290, 291, 267, 274 | 4.8 |

So it gains about 40%. Waiting for the write is no faster on this disk, where the unlock's sync fits into the time that B needs anyway. It
saves a fifth of the CPU and half of the syncs, and a slower disk would show it. The holder's read token is now recalled during its write
rather than its unlock, or B's read would wait for that instead.

## What it costs

- The unlock of a file that several nodes are changing returns up to 3 ms later, if the next holder does not write soon.
- If A dies together with the leader, B has the lock and can write, but its unlock or `close` waits for A's lease. Before, B's lock call did.
- While a lock is fought over, its leader also [polls](keeping-the-log-busy.md), which can take most of an otherwise idle core.
- A waiter that dies can hold others up until its expiry has settled, which is one window longer at most.
- Shared locks, and waiters for a different range, are served as before.

## Found on the way

A change that is abandoned cancels the session's earlier ones too, and those are answered with `EIO`. The unlock at `close`, and the
cancelling of a waiter, took any answer for success, so either could have left a lock held until the session ended. We found it by reading.

## Not built

*Answering the unlock without waiting for the log* breaks I1, and gains nothing: it is B that the others wait for. *Locks in the leader's
memory*, like read tokens, would have to be reclaimed from the mounts after each election. All locks of a shard would then wait for a silent
mount's whole lease, where today only its own do.
