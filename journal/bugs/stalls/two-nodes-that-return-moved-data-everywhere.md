# Two nodes that returned to 1,000 moved data on 899 of them

**Found by** a developer (a model), in [the run of 1,000 nodes](../../measurements/1000-nodes.md#two-deaths).

**Seen.** Two dead nodes had been replaced, and came back. At least 1,749 moves followed, for 7.6 GiB on disks of 250 GiB, and the council's term rose by 48.

**Cause.** Any arrival counted as growth, and after growth the planner evens out every skew, however small a part of the disks it is. Nearly empty nodes always have such a skew. A new leader also took any move in progress for growth, even a repair.

**Fix** (`council/src/plan/spread.rs`). Fewer arrivals than one node in 50 are given their share of trios, and start an evening-out only if the skew is at least 0.5% of a disk. From level 9 the log records growth, so a new leader no longer guesses it.

In [the simulated return to 1,000 nodes](the-council-of-1000-nodes.md#in-the-simulator), on slow seats, the next 14 s had 42 steps, no election and no lost window. Before, the first plan had about 1,200 steps, and four elections followed. That is with the council's other changes too.

**Cost.** A large cluster that is nearly empty, and grows by a node at a time, stays uneven until that matters.

**Test.** `two_nodes_that_return_to_nearly_empty_disks_move_only_what_they_are_given` in `council/src/plan/tests.rs`.
