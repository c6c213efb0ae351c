# K8: a slow mount was taken for a kept lock, and moves queued up

**How it showed.** In [the audit of 0.3.0](../../audits/outside-audits.md#for-030), `getcwd` was old for 2.4 s on a node with no fault of its own, and directories' renames were five times slower than in 0.2.0.

## The old path

**Cause.** A mover goes on once another mount's kernel has [kept a lock](k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept) for 2 s. But that clock ran for the whole following:
also while our thread lacked a processor, while its lookups waited for a shard, and while an ancestor's move did. Stopping that thread for 3 s gives the audit's symptom.
We did not have that run's history, so we cannot say that its node was in touch.

**The rule.** A step that takes over 100 ms is looked at, and counts only while its thread sleeps in the kernel for something other than our reply (`cache/places.rs`). A move that waits for another is held up for no longer than that one.
Shorter steps count whole, which is how the kernel's refusals add up to 2 s.

Four more limits of 2 s could give `ENOENT`. They were found by reading, and have no tests: nothing holds a thread in the middle of a step.

| Wait | Now ends early only |
|---|---|
| The census of threads that passed the parent under a lifetime | never. A look that is stuck behind an `execve` is made again, and then finds that thread asleep |
| The old parent's closure during our lookup | for a kept lock |
| A mover's wait for its own mount's lookups | if the door is not held, since opening it may need the rename's lock |
| The wait for replies to land, before an exchange or after a reply that takes the name | if some caller is stuck, and not merely starved |

Not built: counting only the time for which a lock is seen. A wait that we had overlooked would then deadlock two movers, where now it only runs out.

**Cost.** A thread that is starved in a walk, on any file system, holds up a move that needs a census until it runs.

**Tests.** The two `jams::*_waits_for_a_mount_that_gets_no_processor_to_follow_it` showed the old path before.

**A timer on the leader,** found by reading. It gave a mount only 100 ms to show that it was there if its node counted as silent, as with a useless disk, or if it had left its last push unanswered.
Such a mount may be in touch, and merely slow. Only the council knows whose window is open, so the leader now asks it (`IsOutOfTouch`), and goes on early only on its word.
A `Revoke` would have needed no new message, but a slow mount that is in touch ends one too. Never going on early would cost every move 3 s until a dead node's lease ends, and that is the price below level 7.
The two `pushes::a_move_waits_for_a_slow_mount_*` failed before.

## The slow moves

We timed every `await` on a move's way, in 20 s of the audit's load with no fault: seven nodes on five busy cores, dev profile, about 2,000 threads on the machine. Its 110 publications took a median of 0.9 s.

| Wait | Times | Median, ms | In all, s |
|---|---|---|---|
| **for a claim's turn** | 74 | 800 | 70.8 |
| **of a first try, with its locks** | 378 | 2, but a tenth took 250 | 16.1 |
| for other mounts to follow | 303 | 2, but a tenth took 200 | 15.2 |
| on those: the census | 62 | 127 | 8.3 |
| on those: for replies to land | 427 | 5 | 8.3 |

So the census was the wrong suspect for most of the time, but set the rest off. A [claim](k8-exchanges-and-stalemates.md#a-stalemate) stopped every move of the cluster until its own had been followed, census included.
A first try that had waited for 250 ms then made a claim too, so the queue fed itself. One move also met a ring of 1.8 s: a lookup waited for a mover, which waited for that lookup.

- A claim ends at its rename's commit. From then on its notices do what a first try's do.
- A claim that is still waiting makes no lookup wait. That is one way into the ring; a mount with a real turn can still meet it.
- A first try waits for up to 1 s. It keeps its directories' locks for that long, but lets go at once for a move that its own mount must follow.
- The census begins at the notice, and both sides of an exchange share it. So a rename that fails now costs its parent a minute's lifetimes on other mounts too.

Seconds, over the three publishing jobs. The machine was shared and its load kept changing, so only large differences mean anything. The last run of the old code came just after that of the new. The changes were not timed one by one.

| Code | Load average | Medians | Longest |
|---|---|---|---|
| before | 102 | 1.08 to 2.54 | 6.4 |
| before, with the timing | 41 | 0.84 to 0.93 | 3.4 |
| before | 68 | 0.58 to 1.78 | 6.9 |
| the first two changes | 58 | 0.24 to 0.82 | 3.0 |
| the same | 54 | 0.40 to 1.28 | 6.1 |
| the same | 31 | 0.17 to 0.38 | 2.6 |
| all four | 78 | 0.20 to 0.62 | 2.8 |

**Left.** The census takes 24 µs of CPU for each thread, of which listing them is 5. Opening `status` from the task's directory gained almost nothing. `stat` took 16 µs, but waits for an `execve`.
`wchan` took 14, and we did not establish that it never does. Claims still go one at a time. 0.2.0 was not run again.

## What the next audit found

**It is still open.** With all of the above, an audit (seed 218718527, at a load of 65 to 125) saw `getcwd` old six times with no fault, for up to 1.4 s. All followed one rename, which returned after 2.05 s, and so probably at the limit for a kept lock.
On the reader's node a `stat` at the lowest priority took 6.3 s in an unrelated directory, and an unrelated rename was stuck for 3.2 s. That resembles the departure for a kept lock. But that rename began 0.9 s after the move,
and neither call named the moved directory's parent. It was not traced. One suspect, by reading: `lookups_landed` counts its wait for other names' callers towards the 2 s, even if they are only starved.

The same run had 38 renames of directories that took 4 to 5.8 s, eight of them with no fault.
