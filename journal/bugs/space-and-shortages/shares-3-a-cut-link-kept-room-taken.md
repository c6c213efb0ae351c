# shares-3: a cut link kept closed files' room taken

**Found by** an outside tester of the fixes to quotas (a model).

**How it showed.** The link between a node and a shard's leader was cut. Deleted files that the node had closed 25 s before still counted, so writes gave `EDQUOT`.

**Cause.** The leader asked `StillOpen` only directly, and takes silence for "yes". [tally-3's fix](../stalls/tally-3-a-cut-link-hung-an-fsync.md) had left it out, on the wrong guess that this was harmless.

**Fix.** After half a second it also asks through a third node, within the same 2 s.

**Test.** The simulator's `held_orphans::a_close_gives_room_back_though_the_leader_cannot_reach_the_holder`, which gives `EDQUOT` without the fix.
