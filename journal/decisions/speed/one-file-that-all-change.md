# One file that all change

**Problem.** When every mount changed a file that all had open, and the changes took turns, each change refreshed every other mount. So the leader's work grew with the square of the mounts.
One `flock` passed among 400 nodes 17 times a second ([farm-4](../../bugs/stalls/farm-4-a-lock-passes-slowly-in-a-crowd.md)). Writes beside local readers ([CROWD-4](../../bugs/stalls/crowd-4-writes-beside-readers-go-in-turn.md)),
and [`msync` and `ftruncate`](../../bugs/stalls/crowd-6-crowd-7-msync-and-ftruncate-cost-the-square.md), had the same cause.

## Who needs a refresh

| Spare | Outcome |
|---|---|
| a mount that has no page of the file | Not built. It would still need each new size, since `sendfile`, a fault and an append use the kernel's without asking. And a program there can take a read lease with no request, which a change must break. |
| a mount that has any handle for reading and writing | Not built. Its pages are owned, and so never old. But the kernel lets a reader beside it take a lease as soon as the writer has closed, before the daemon hears of that. |
| **a mount whose handles can all write, for a change that keeps the size** | Chosen. Linux refuses a read lease while the file is open for writing (`check_conflicting_open` in `fs/locks.c`). The refresh that is left out did nothing to the kernel. |

The mount says so in its `Open`, and in its answer to a recall or a refresh. It ends with an `open` for reading, which the leader either answers or hears of at the next recall.
A revocation ends a token with no recall, so it ends this too. A mount that has only been shown the file counts as a reader, because one that is back from a lapse may ask before it has named its open files.

The leader learns of a new size from the change's rehearsal, and spares nobody from the proposal until it has noted the version. The log's outcome would come too late: other tasks can see an entry before its proposer wakes.

A new watcher now starts at the present version. A settlement that had come an instant sooner would not have waited for it either. That held only for logs before.

## A turn at a lock

Ten real mounts, round trips of 20 ms, debug builds, medians in ms. Each holder opens, locks, reads, writes, syncs and closes.

| | Write | `fsync` | To the next holder | Turn | Refreshes; questions |
|---|---|---|---|---|---|
| before | 48 | 89 | 22 | 156 | 10.4; 31 |
| waiters are spared | 44 | 21 | 22 | 88 | 1.2; 10 |
| and the write's answer brings the token | 45 | 0.3 | 21 | **67** | 1.1; 6 |

An `fsync` must save what other nodes have written or stored before it began, so the write's answer cannot stand for its question. A token can.
Keeping the lock's own token through the write was the first idea, and fails on paper: it hides a change, so the last holder's next `open` would recall it, and the next holder could get none.
So that token is still recalled during the commit, and the answer brings a new one.

## Changes that take turns

- **Demands for the write token wait in a line.** At each release all had put theirs into the log. One that is made to yield its pages leaves the line, since the head may be waiting for that.
- **A settlement takes a place in that line,** and in the one for the pages, if it needs more than four refreshes. So all who were in line share a round. It goes on at the leader's next tick, which refreshes everyone in any case, because the line may be waiting for it.
  Waiting until the line is empty would starve it behind writers that never sync.
- **Nobody is asked about buffering** while there is a line or the file has rival writers. The leader refuses, as it would refuse the token to a writer that did not demand it.
- **A refresh's attributes spare the `Stat`,** unless the author has kept a token that the `Stat` would recall, or the kernel's size is in doubt.
  The first version also let such a refresh end one that a lock had begun earlier, which needs newer attributes. That was found by reading, and has no test.
- **An append beside a local reader first asks for the token, and demands it only if no other mount appends.** It had learned of those from the demand's answer, and so held the token twice, for five commits in turn. Two are left, and six appends took 0.12 s where they took 0.18.
- **A truncation that waits for the token sends no size probe.** None could land, and each took the file's pages from another node. By itself that took the questions of 32 `ftruncate`s from 799, 745 and 966 to 340, 473 and 798.
- **An `fsync` settles its own commits while it asks about others'.**

These are the messages that the leader sent, without Raft's, when each real mount made one call, with round trips of 2 ms. One run each, of debug builds on a machine with a load of 150, so turns were slow and waiting requests were repeated often.
The changes of this section were measured only together, and without those to appends and to size probes.

| Call | 14 mounts, before | after | 40 mounts, 0.4.0 | after | Refreshes among those |
|---|---|---|---|---|---|
| append, beside a local reader | 796 | 335 | 6,012 | 1,314 | 120 |
| `pwrite`, the same | 690 | 238 | 5,647 | 1,109 | 278 |
| `O_TRUNC` and write, the same | 888 | 452 | 7,746 | 1,767 | 279 |
| `ftruncate` | 327 | 180 and 379 | 4,903 | 1,665 | 199 |
| store and `msync` | 479 | 130 | 3,503 | 516 | 0 |
| open, map, store, `msync`, close | 377 | 151 | 2,069 | 648 | 0 |
| counter under `flock` | 341 | 142 | 2,315 | 533 | 0 |
| append under `flock` | 248 | 250 | 1,444 | 1,422 | 823 |

## At size, and under a limit

These are release builds, from before the changes to appends and to size probes, which have not been measured so.

| | Before | After |
|---|---|---|
| Turns at one lock among 400 machines, a second, with round trips of about 3 ms | 19 | 76 |
| 400 machines each append beside a local reader, s | not run | 11.5 |
| The same for 45 mounts of one busy machine, with a sixteenth of a core for each shard thread: the longest call, s | 8.3 | 3.5 and 4.8 |
| The same for `ftruncate` | 5.2 | 4.3 |

The last two were meant to be within 4 s. The target for the lock is 100.

## What stands in the way

- **Writes beside a local reader, and truncations, still go in turn,** at two or three commits each. The write token keeps other nodes from cutting the file while the caller raises its kernel's size. A mount that must lower its size adds two commits, for the pages.
- **Changes of size that are each synced before the next begins cost the square.** Appends under `flock` are such, and so is SQLite's log. The writer may not return before every other kernel has the new size, and the next may not begin before that.
  No kernel can be given a size in advance, since a read would pad the file with zeros, and an append would report a wrong position. So does any change of a file that all hold through a handle that only reads, if a lock puts the changes in turn.
- **SQLite in WAL mode** sends its page of shared memory from node to node in a loop of retries: 459 yields and 985 changes for 14 inserts. Refreshes were 8% of its messages, and are 3%. Use it on one node at a time.
- **A request that waits is repeated every 300 ms,** and each tick refreshes the watchers that are behind. Both grow with the mounts times the time taken. At 400 mounts they are 1,300 and 800 messages a second.
- **A turn at a lock is three round trips and a disk's sync,** and at 400 machines those round trips are 9 or 10 ms of the 13. Less takes a write that returns before it is saved, or a lock that passes from mount to mount with no leader.

## The guard is looser than the rule

`assert_linear`, in the `calls` suite, takes one request off the larger crowd's count for each 300 ms of a call, up to a quarter of that count. It infers repeats from time, and does not count them.
A reviewer (a model) found it weaker than the test that it replaced: four times the mounts can cost 8.3 times the requests, not 6.25. A pure square still fails.
The mend is to count real repeats and take them off both crowds. It has not been made.
