# programs-9: `baton warm` succeeds and leaves the disk cache empty

**Found by** an outside tester of real programs (a model).

**How it showed.** After `baton warm` of 60 MiB had succeeded, the disk cache had at most 1 MiB, in 5 runs of 5.

**To repeat it.** Save three files of 20 MiB, and read them on a workstation. After 4 s delete the files below its `cache` directory, as the manual allows. Warm the three there, and measure that directory for 15 s.
Waiting 70 s before `warm` makes no difference. If the workstation has not read them, it gets 61 MiB.

**Cause,** by reading. Only a fetch offers blocks to the disk, and a hit in memory does not (`chunks/src/lib.rs`). For up to a minute the index also lists the deleted blocks (`chunks/src/disk_cache.rs`).
With no deletion, it should likewise miss blocks that are in memory and that the disk cache skipped.

**Fix.** While a node is being warmed, each piece that is read is offered to the disk, wherever it came from (`DiskCache::ensure`). The index is first compared with the directory.

**Test.** `restart`: `warming_fills_a_disk_cache_whose_files_have_been_deleted`.
