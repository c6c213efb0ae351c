# O10+, O5+: going on after a blackout lost saved changes in silence

**Found by** a reviewer of the known bugs (a model), from the journal.

**How it showed.** A group goes on [with four voters](../storage/o10-a-blackout-with-one-machine-away.md) while two of their disks are old, or [with three](../storage/o5-one-disk-after-a-carry-on.md) while one is. The absent node then has the only copy of some confirmed changes.

**Cause of the silence.** A fork was noticed only if the returning replica ran, and met a leader whose log still reached back. Even then it was one line in a log. If its seat had gone, it was erased unread.

**Fix.** Such a group leaps in its terms. From level 8 the map keeps the term and index of each shard's last eight leaps. Before a node starts or erases a replica, it checks whether that has entries of an earlier term from such an index on.
If so it lists the inodes that they changed in `lost-changes/` (`shard/src/lost_changes.rs`), and `status` says so until the lists are deleted.

A replica may not know that its last entries were committed. So those are listed too, under another heading, though with honest disks nobody was told of them.

**Cost.** Two numbers in the map for each leap. A replica with such entries scans its inodes once.

**What is left.** The loss itself.
Nothing is salvaged, and the council's own lost entries are only logged. A node that was cut off and never stopped may get a snapshot before the map, and list nothing.

**Test.** The simulator's `cluster`: `late_boots::a_late_node_lists_the_saved_files_that_the_cluster_went_on_without`.

## Preventing the loss

"Wait for all five voters after a blackout" was built, and taken out. On a simulated cluster it made `two_old_disks_and_a_late_node_lose_nothing` pass. But `forty_nodes_heal_unaided…` failed:
after a blackout, one dead machine kept the cluster from healing until an operator came. That takes far less than O10+, which needs two disks that forget synced writes as well. It did nothing for O5+.

**No rule can both go on and lose nothing.** Nodes 0 to 2 confirm a change while 3 and 4 are down. After a blackout, the disks of 0 and 1 are as before it, and 2 is away.
The four then have the same bytes as in a run with no such change, in which node 2 is dead for good. If they go on in that run, they do in this one, and answer without the change.
For O5+, let only node 0 be old, and 1 and 2 be away. There an operator has ordered the three to go on. A late node cannot take back the answers given meanwhile.

`late_boots::two_old_disks_and_a_late_node_lose_nothing` and `carrying_on_with_an_old_disk_loses_nothing` are expected to fail.
