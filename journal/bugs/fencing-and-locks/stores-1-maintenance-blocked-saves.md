# stores-1, shards-6: nodes in maintenance were never given a trio

**Found by** outside testers of stores and of shards (models).

**How it showed.** Of five nodes in three racks, two were in maintenance and still running. A third died. Every save gave `EIO` for a minute (stores-1), and trios stayed at two copies (shards-6).

**Cause.** The planner and the log took only active nodes into a trio, and two were left.

**Fix.** A running node in maintenance is now a last resort, for a trio that a writer asks for and for a lost member's place. It changes what a logged step does, so it begins at format level 8.
Draining nodes are not used, since a drain begins only while five others serve.

**Cost.** If such a node is stopped while it copies, that trio waits for it as for any other member in maintenance.

**Test.** `sim/tests/cluster/maintenance.rs`. Before the fix its save gave `EIO`.
