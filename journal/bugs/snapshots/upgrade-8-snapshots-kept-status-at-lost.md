# upgrade-8: snapshots kept `status` at LOST, and nothing named them

**Found by** an outside tester of upgrades and recovery (a model).

**How it showed.** All copies of a chunk were ruined, and its file was deleted. `status` still said LOST 150 s later. `fsck --lost` listed nothing, and `fsck` said to "delete those snapshots", but not which.

**Cause.** A snapshot still named the chunk, so LOST was true. But shards tell `fsck` only that some snapshot has a chunk.

**Fix.** `fsck` looks for each such chunk in every snapshot, and names those that have one (`fsck/src/snapshots.rs`). `status` says that the loss may be in snapshots, and points there.
Calling the cluster safe instead would hide that a snapshot has lost data.

It looks only in the file that wrote the chunk. A snapshot that has nothing but a restored copy of that file is not named.

**Cost.** One call for each damaged file and snapshot, and none when nothing is lost.

**Test.** `fsck_names_the_snapshots_that_have_a_ruined_chunk_of_a_deleted_file`, which got no names before.
