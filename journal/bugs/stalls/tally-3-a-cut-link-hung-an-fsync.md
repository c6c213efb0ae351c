# tally-3: one cut link hung `fsync` of a mapped file

**Found by** an outside tester of the core (a model).

**How it showed.** The link between a file's leader and a node that had it mapped for storing was cut. `fsync`, `msync` and `utime` on every other node then hung, and gave `EIO` after 75 s. 0.3.0 took 0.6 s.

**Cause.** The leader sent the new call `SaveStores` round by a third node, but no node passed that kind on. [ledger-1](ledger-1-a-purge-had-no-way-round-a-cut.md) was the same mistake.

**Fix.** One list in `shard/src/relays.rs` now says both what a leader may send that way and what nodes pass on, so a third such mistake does not compile.
The census of open files is on it too. It had no way round, so a cut link kept unlinked files from being freed.

**What is left.** `AwaitReleases`, between mounts, still goes only directly. Silence there means "still locked", after a bounded wait.

**Tests.** `stores::an_fsync_saves_the_stores_of_a_node_that_the_files_leader_cannot_reach`, and the simulator's `cuts::an_unlinked_file_is_freed_though_its_leader_cannot_reach_a_mount`. Both fail without the fix.
