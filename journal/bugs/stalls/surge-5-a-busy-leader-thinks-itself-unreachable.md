# SURGE-5: a busy leader takes itself for unreachable, and passes its load on (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Sixty mounts created files in one directory, with no cut link. Nodes logged "many mounts cannot reach this node's shards", and gave up all their shards for 60 s. With 20% of a core, the shard moved every 2.5 s.

**Cause,** by reading. A hedge that wins becomes a lasting detour (`client/src/detour.rs`), which `shard/src/fitness.rs` counts as a cut link.

**Fix to try.** Do not count a detour from a mount whose direct packets are arriving.

**Test.** None yet.
