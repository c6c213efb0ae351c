# shards-5: `fsck` raised an alarm while deleted files were reclaimed

**Found by** an outside tester of shards (a model).

**Seen.** After 100 files of 4,000 extents were deleted, `fsck` exited with 1: "inode N is gone, but its extents remain".

**Cause.** A shard removes the inode first, and the extents in steps. `fsck` took three surveys in a row for proof that nothing was under way.

**Fix.** The scan marks such an inode as pending while it is in the shard's queue, and `fsck` passes over it.

**Options.** Leaving the extents out of the scan would make their chunks look leaked.

**Cost.** One short read of the queue for each page of extents.

**Test.** `fsck_finds_nothing_wrong_while_a_file_of_many_pieces_is_being_reclaimed`. Delaying messages did not show the bug, since that slows `fsck` as much; slow disks do.
