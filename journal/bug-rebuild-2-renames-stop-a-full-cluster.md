# rebuild-2: renaming files on a full cluster stops it (open)

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** No rename was refused. After about 12,000 of 45,800 the reserve and the ballast were gone, and a rename hung for over two minutes. Another mount could neither read nor delete, and after a restart the shards did not answer. It showed in 2 runs of 2.

**To repeat it.** Fill five disks of 80 MiB with files of about 1 KB until `ENOSPC`, and give each a name that is 200 bytes longer. One program is enough. Names that are 40 bytes longer pass, and so does a cluster that is a third full.

**Cause.** `takes_room` (`shard/src/state/change.rs`) says that a rename takes none, and a node that its group needs takes entries with nothing free (`consensus/src/store/space.rs`). The end is that of [R1](bug-r1-filling-the-cluster-stops-it.md#what-is-left).

**Not fixed yet.** The fix to try: while a shard is cramped, refuse whatever grows its state in rehearsal, or at least a rename to a new and longer name. Locks and punched holes pass `takes_room` too.

**Test.** The simulator's `cluster`: `full_disks::longer_names_do_not_stop_a_full_cluster`, which is expected to fail.
