# Staying awake through a streak of commits

**Problem.** Half of a commit's time goes on waking threads. [Polling](keeping-the-log-busy.md) had gained 28%, but had been left out because a render task's few commits are not worth the CPU.

**Choice, [since removed](#removed).** A replica polls once its syncs have begun under 2 ms apart on average, which takes a dozen in a row (`consensus/src/streak.rs`). One of its disk threads polls with it.
So neither a paced task nor a slow network causes any. A poller used to rest only when one rival had kept its CPU for 1 ms. It now also rests when short ones take a third of it.

**Method.** Eight nodes on a 32-core virtual machine that ran nothing else, with one disk. Release builds of "Experiment: switches for each change to commits and their round trips", before it was rebased onto attribute lifetimes.
Each variant had a fresh cluster, in random order, and each workload 2 s. The three rounds' CPUs waited for the host for 96, 21 and 10 s, so the first says little. `bare` made 2,022, 2,171 and 2,357 commits a second.

| Who polls; per second | `commit` | `locks` | `append` | `hotdir`, with listers | `render --fsync` |
|---|---|---|---|---|---|
| nobody, and without [the fewer round trips](round-trips-of-a-tasks-writes.md) | 417, 1,016, 1,151 | 274, 579, 742 | 2,164, 2,472, 2,622 | 1,922, 1,780, 2,385 | 101, 186, 204 |
| nobody | 985, 909, 1,108 | 619, 614, 710 | 1,047, 3,085, 3,273 | 1,850, 2,314, 2,118 | 86, 193, 198 |
| **replicas and their disk threads** | **1,367, 1,419, 1,432** | 653, 589, 723 | 3,173, 3,228, 3,304 | 2,478, 2,401, 2,517 | 195, 187, 188 |
| replicas and mounts | 865, 1,388, 1,216 | 566, 718, 743 | 2,832, 3,431, 3,170 | 1,902, 2,433, 2,698 | 164, 193, 182 |
| all three | 1,070, 1,330, 1,406 | 654, 757, 748 | 2,737, 2,886, 3,390 | 2,228, 2,215, 2,886 | 180, 199, 206 |

A commit went from 2.1 to 2.4 bare ones to **1.5 to 1.6**.

**What failed.** A mount that polled through its own streak, and for 1.5 ms after it was handed a contended lock, gained nothing beyond the spread. It is in "Stay awake through a streak of commits" and
"Stay awake for a turn at a contended lock", and was removed. The disk thread's own share is within the spread too, but the only steady variant had it.

**`locks` did not move, where the target was twice.** A trace at 10 ms round trips shows three for each increment, which is the floor: the write's commit, and the unlock on its way to the next holder.

## What it costs elsewhere

The final code of 0.3.0, with and without the call in `Streak::note`: release builds on a quiet machine, three short alternating runs.

| | Polling | None |
|---|---|---|
| `tar x` of 1,000 files, s | 6.1; 5.6; 5.9 | 5.4; 5.5; 5.3 |
| its daemons' CPU, s | 28; 30; 31 | 11; 10; 11 |
| increments under a lock, a second | 781; 798; 781 | 707; 603; 601 |
| CPU for each, ms | 7.6; 7.3; 7.7 | 3.9; 4.3; 4.3 |
| appends a second | 3,287; 3,460; 3,219 | 3,027; 3,338; 3,032 |
| CPU for each, ms | 2.4; 2.4; 2.4 | 1.9; 1.7; 1.9 |

So it gains locks 30% and appends 8%, and costs `tar` a tenth of its speed and nearly three times the CPU.

## Removed

It went in "Stop polling through a streak of commits". A leader still polls while a contended lock is passed on.
These figures are of a prototype on 0.3.1, on five cores of a virtual machine whose speed varied twofold, in three alternating rounds. The second column also has a change that cut `tar`'s requests from 4.8 a file to 2.8.

| | 0.3.1 | No polling |
|---|---|---|
| `tar x`, ms a file | 4.14; 3.61; 3.99 | 1.90; 3.23; 1.60 |
| its daemons' CPU, ms a file | 18.6; 16.0; 16.3 | 2.4; 3.6; 2.0 |
| `locks`, a second | 1,218; 1,206; 1,322 | 1,426; 1,280; 1,657 |

By itself, the end of polling took `tar x` from 4.0 ms a file to 2.45, and from 16 ms of CPU to 3. Five cores are unkind to polling, but a render node's cores are busy too.
With idle cores to spare, locks may lose the 30% above.
