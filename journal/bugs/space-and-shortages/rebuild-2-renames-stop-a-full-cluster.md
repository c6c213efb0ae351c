# rebuild-2: renaming files on a full cluster stops it

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** No rename was refused. After about 12,000 of 45,800 the reserve and the ballast were gone, and a rename hung for over two minutes. Another mount could neither read nor delete, and after a restart the shards did not answer. It showed in 2 runs of 2.

**To repeat it.** Fill five disks of 80 MiB with files of about 1 KB until `ENOSPC`, and give each a name that is 200 bytes longer. One program is enough. Names that are 40 bytes longer pass, and so does a cluster that is a third full.

**Cause.** `takes_room` (`shard/src/state/change.rs`) says that a rename takes none, and a node that its group needs takes entries with nothing free (`consensus/src/store/space.rs`). The end is that of [R1](r1-filling-the-cluster-stops-it.md#deleting-in-parallel).

**Fix.** A needed node is *exhausted* when its free space and its ballast together are under half of its reserve, or under 16 MiB if that is less. Its shards then take only what is on a list: unlinks, shortening, unlocks that split no range,
removing attributes, and writes that were promised their room (`shard/src/leader/exhaustion.rs`). All else gives `ENOSPC`, for a transaction's participant too. It needs level 8.

Refusing whatever grows in rehearsal was the other choice. But bytes are not pages: a move to a name of the same length splits one leaf and empties none.

**Cost.** While a shard is exhausted, `chmod`, renames and new locks fail too.

**Test.** The simulator's `cluster`: `full_disks::longer_names_do_not_stop_a_full_cluster`. Before the fix a rename gave `EIO`.
