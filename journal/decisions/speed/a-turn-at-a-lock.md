# A turn at a contended lock

**Problem.** `locks` made 604 and 629 increments a second, where 0.3.1 made 700. The target is 1,300, and **is still missed.**

**The cause** is [the end of polling through a streak of commits](staying-awake-through-a-streak.md#removed), which had been expected to cost something. We hoped to win that back with no polling.

## One turn

A turn is one commit, then the unlock's way to the next holder, and that one's read. The last holder's unlock and its next request share the write's sync.
In a trace of system calls on a busy machine, the leader took 180 to 260 µs from receiving the write to waking its disk's thread, and 240 to 440 from the last acknowledgement to the answer. A lone commit's steps are about 100 each.
It was rehearsing those two entries before it sent the write, and applying them before it answered.

| Change | |
|---|---|
| A lock is not rehearsed | It touches no token, and apply makes every check. One that comes back with no outcome is rehearsed then. |
| The write is *urgent* | The leader applies the rest of its batch after the answer has left. |
| A file's locks are decoded once | As an inode is. |

## Figures

A quiet 32-core virtual machine (AMD EPYC, Linux 6.18) had eight nodes on one disk. The builds took turns three times, each with a fresh cluster, and ran `baton bench locks --seconds 3` twice.
The last row is a throw-away build in which every replica polls for 2 ms after each entry, much as in 0.3.1.

| | Increments a second | Median |
|---|---|---|
| before | 699, 664; 552, 671; 643, 570 | 654 |
| the three changes | 673, 662; 704, 660; 622, 660 | 661 |
| and all replicas poll | 727; 778; 703 | 727 |

**So the trace misled us:** on a quiet machine the three together gain nothing beyond the spread. They stay, since they save the leader two or three rehearsals a turn. Polling gains a tenth, which is the loss.

## Choice

No replica polls. "Keep a shard's followers awake while a lock is passed on quickly" had followers poll only while a lock was passed on at gaps of under 2 ms, and "Let followers sleep between turns at a lock" removed that.
It was not timed on a quiet machine. At best it gains the last row's tenth, for about 0.3.1's CPU: 7.7 ms an increment against 4.1. Those cores belong to renderers.

## What stands in the way

A lone commit took 0.9 ms in the same runs, and `bare` 0.45. The rest of a turn is 0.6 ms: three requests of FUSE and two hops. 1,300 a second would be 0.77 ms for both.
That takes a write that returns before it is on three disks, or a lock that goes to a waiter on the same node out of its order. Each breaks a promise.
