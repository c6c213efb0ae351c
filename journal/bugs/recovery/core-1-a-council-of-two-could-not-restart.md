# core-1, core-2: a recovery that had stopped half way could not be finished

**Found by** an outside tester of the core (a model).

## core-1: a restart after a recovery on two survivors ended the tree

**How it showed.** Three of five disks were destroyed. `recover` refounded the council on the other two, and asked for a third machine. One survivor was restarted or reloaded before that came.
No council formed again, and every run of `recover` ended with "the council does not answer".

**Cause.** A seat that starts and finds no council sits once enough others vouch for its disk. "Enough" was the constant 3, and this council has two voters.
`recover` saw that the two logs could go on, so it did not refound them either.

**Fix.** The number is a majority of the voters in the seat's own log or charter (`council/src/agent/vouch.rs`). That only lets the replica start: its probation, which always went by its own voters, decides when it votes.
The finder also proposed that `recover` refound a council which stays silent. That was not built, since it would act on a timeout.

A second dry run also called every shard lost, since it counted seats that the first run had cleared. It now says that any survivor may have such a shard.

## core-2: a false reason

With one of three survivors full, draining or in maintenance, no lost trio could be given new members. `recover` then said "the shards' replicas keep changing".
It now names each such node with its remedy. It does not end a drain or a maintenance itself: somebody may be about to switch that machine off.

The simulator's random disasters (seed 31000000802) found a third false reason: just after a machine had been added, `recover` asked for another. It now gives that one 5 s to find the council.
And with one of two survivors started without its disk, it said that only one node was left. It now names the other.

## Cost and tests

A run with two nodes takes those 5 s longer. The tests are in `sim/tests/cluster/recoveries/halfway.rs`. Before the fixes they gave `NoCouncil` and the false reasons.
