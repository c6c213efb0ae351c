# load-2: truncating a file that was unlinked many snapshots ago stalled every shard

**Found by** a tester (a model), on release 0.4.0.

**How it showed.** A program kept an unlinked file of 10,000 pieces open through 1,000 snapshots, and truncated it. That took 15 s, and files on other shards waited up to 7 s.

**Cause.** For each record, `preserve` (`shard/src/state/past.rs`) looked the inode up in every snapshot, to find the last in which it had a name. One step made two million lookups.

**Fix.** Going back in time, an inode can differ only where one of its versions ends, so `last_reached` looks only there. It gives the same answer, and so needs no new level.

**Tests.** `baton-shard`'s `state::tests::bounds::an_orphans_extents_cost_the_same_under_any_number_of_snapshots` counts the records that are decoded. The model test of snapshots compares the answer with that of the full search.

**Cost.** None is known. Each record of such a file still decodes the list of the snapshots' numbers.
