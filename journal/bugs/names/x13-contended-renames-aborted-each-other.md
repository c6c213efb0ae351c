# X13+: contended renames between shards aborted each other

**Found by** outside checks of the promises (a model), which saw such renames wait 5 to 11 s beside a node in trouble.

**How it showed.** In the simulator, 24 mounts kept exchanging two names on two shards, half from each end, with syncs of 2 to 6 ms. About 45 exchanges got through, and the longest took 15 to 20 s. Those runs were not kept, so we infer that they met the same.

**Cause.** Each coordinator claimed the other's name, found its own claimed, and aborted. With a dozen at each end some attempt always held a claim, and the random pause of at most 0.1 s was too short to part them.

**Fix.** Renames that have met a claim take turns at their old name. One that has the turn and loses again keeps new claims from its directory for up to 40 ms (`shard/src/leader/coordinator.rs`). A rename that meets no claim does nothing more.

| Design | Exchanges | Longest call |
|---|---|---|
| Before | 38 to 53 | 19.9 s |
| Turns alone; one end starves | 430 to 531 | 11.8 s |
| Turns and the head start | 571 to 702 | 0.5 s in three runs, and 3.0 s at most |

Letting the older transaction wait was not built: it needs an age in the messages between shards.

**Test.** The simulator's `waits::contended_renames_between_shards_keep_to_the_target_through_a_death`, which failed before.

**What is left.** A change still waits out the window of a dead node that had the thing cached. The runs with 400 nodes, a starved machine and a flapping link were not repeated.
