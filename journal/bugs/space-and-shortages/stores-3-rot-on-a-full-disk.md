# stores-3: rot on a full disk is never mended

**Found by** an outside tester of stores and collection (a model).

**How it showed.** After 200 s `fsck` still said "only 2 of 3 good copies", and no trio had moved, though six disks were 96% free. `status` did say that data was at risk. It showed in 2 runs of 2.

**To repeat it.** Start seven nodes on disks of 600 MiB, and save 60 files of 300,000 bytes. Fill one disk to 96% with another file. Overwrite four bytes in every 300,000 of its segments, and run `fsck`. With room on that disk, all is mended in seconds.

**Cause.** `mend` (`store/src/mend.rs`) writes the new copy before it frees the bad one, and that is refused at the reserve (`store/src/shelf/append.rs`).
The council moves a trio off a full node only if that member is incomplete (`council/src/plan/trios.rs`), and this one is complete but in doubt.

**Fix.** Once a full store has been in doubt for 30 s, the council moves the trios that it does not vouch for, at the pace of a drain.

Letting a mend use the reserve was the other choice. But that is promised to buffered writes and to the metadata, and does not help a disk with no byte left.

**Cost.** The whole trio is copied, and not only the bad chunks.

**Test.** The simulator's `cluster`: `full_disks::a_chunk_that_rots_on_a_full_disk_gets_its_third_copy_again`. Before the fix a file stayed at two copies.
