# An exact table of costs

**The problem.** Two regressions went through CI in 0.3.1: ordinary users' tasks became many times dearer than the owner's, and contended appends
lost 29% of their speed. The simulator's test of costs had 19 rows, bounded three figures from above, left Raft's messages out, and had
no row with more than one mount at work. Timing cannot replace it, because CI's machines are shared.

**The choice.** `crates/sim/tests/costs/costs.txt` has 31 operations, each with 8 and with 64 mounts, and seven figures for each. A change either way fails.
An exact table is only of use if changes that cost nothing leave it alone, and every change to the code gives a seed another run. So other
seeds stood in for other changes: twelve single ones at first, and now the ignored test `other_seeds_give_the_same_table`.

| What moved the table | Seen as | Remedy |
|---|---|---|
| Heartbeats, renewals and the spares' catching up | Foreseen: the old test looked for a lull between ticks, and kept the least of three tries | Timers that were set before the operation are postponed until it ends |
| Jitter, and roles that share a node | Foreseen: it changes what is batched, and a local hop is no round trip | Every packet arrives at the next multiple of 500 µs |
| The shard that a directory lands on | `create` took 2 or 3 trips, and a rename 476 or 672 bytes | Make directories until one lands on the chosen shard |
| The stores that chunks go to | 58 to 61 syncs for eight frames | The busy directory's files are inline |
| A young log grows, and syncs its zeros | One to three more syncs in a few rows of most seeds | Write 1.6 MB, and wait for a checkpoint |
| The leader's term, which is 2 or 1,048,578 | 5 to 10% more bytes, in about half of the seeds | Of 16 seeds, take the five with the highest terms |

Our first guess for the last was a log index that passes 127, and then a number that is drawn from the clock. Printing the packets showed the term. Choosing the shards with the lowest terms then changed nothing, since the shards of one run leap together.

What is left is covered by the median of five seeds, and by a margin of a twentieth for bytes, for idling and for the contended lock. Those figures have a `~`.
A figure within its margin is not rewritten, so small steps add up until they fail.
Six other sets of seeds then gave the same table. The test takes 15 to 30 s on a busy machine.

**Options that were not built.**

- *Mark each packet with its cause.* A loop that waits for a signal or a timer would be marked for good by one operation.
- *Subtract an idle twin of the run.* An operation wakes its group from dozing, so the difference would count heartbeats after all.
- *Keep the old upper bounds beside the table.* Eighteen of the 19 rows came out the same in trips, requests and syncs, so they added nothing. The other, a first walk, now also asks for the
  directory's permissions, as a user's does.

**What it cannot see.** Work that an operation leaves to a periodic task, such as the spare replicas' two appends and two syncs at the next tick. The council's commits show only as syncs.
Allocations and copies are not counted. The mount's own code is not in the simulator, and [has its own bounds](counting-a-tasks-requests.md).

**What it showed at once.** Increments under one lock cost 5.5 recalls each with 8 mounts, and 20 each with 64. The first files that many mounts deliver to a new directory take 59 round trips' time, because the modelled kernel's
directory is barred only after 50 ms.

## Other seeds, at 0.4.0

The ignored test `other_seeds_give_the_same_table` **fails** on the released code. With other seeds, a minute of idling sent 6 to 7% fewer messages than the table has: 33,144 and 33,256 against 35,632 with 8 mounts, and 47,572 against 50,566 with 64.
Only the end of its output was kept, so other rows may differ too. The usual test passes. A change that only shifts the simulator's order of events can therefore fail it in that row. We have not traced the spread, and have left the tolerance as it is.
