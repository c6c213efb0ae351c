# O6: one disk that had lost writes gave wrong bytes on healthy nodes

**Seen.** A node crashed, and one stretch of its `shard/state` was as it had been a checkpoint earlier. It came back and led a shard. Saved files then read as
zeros or other bytes on every node, and `status` said safe.

**Cause.** A page's CRC covers its place but not its age, and lies beside it, so an old page with its old CRC passes. redb keeps a checksum of each node in its parent,
which would show that, but reads them only in a full repair. We ask for the quick one.

**Options**, measured on a state file of 10 GB (23 million keys), in a release build on three cores of a busy machine:

| | Start, cold | Also catches a write that is lost while running | Change of layout |
|---|---|---|---|
| 1. Have redb verify the file at each start. Every stop is unclean here | 54 s (13 s at 3 GB, 29 s at 6 GB) | no | none |
| 2. Compare digests in the background | | only after wrong answers | none |
| 3. A tree or journal of our own over the CRCs | not built | yes | a third file, a migration, and room to find on a full disk. It would bless the old pages that a disk has already |
| 4. Check each node against its parent as it is first read | 41 ms (13 ms, 29 ms) | yes | none |

Option 1 breaks promise 5 after a blackout, when every node must start before any serves.

**Fix.** 4, in `consensus/src/store/lineage.rs`. redb never reads a node before its parent, so the file beneath it notes the checksums as they go by. Once a page has been read
or written, its CRC is remembered. A page that nothing vouches for is refused. So a replica may lead with an old page on its disk, but can never read it: not for an answer, a
command, a checkpoint or a snapshot. The first attempt stops the node, which is then [rebuilt](../../decisions/failover/damaged-metadata.md). The price is that `nodes.rs` knows redb's file format.
A redb that changed it would fail every test that reopens a file.

Four more things belonged to it:

- **An old header is a sound file.** If the last commits of an arriving snapshot were lost, the log's next record restored a table with only its first pieces, and every
  checksum was good. The log now records the table's size first. Any other old header is made good by the log, or shows as a gap in it.
- **The scrub read the page cache**, which hides a lost write until the next boot. It now reads the device, header included. Its first reading of the tables begins at the
  start instead of a minute later, at up to 32 MiB/s instead of 2.
- **redb fails other threads' reads with no cause** once one has failed. If such a report came first, the damage would count as a failed disk, which is not rebuilt. This was
  found by reading, and no test has the race.
- **`status` could say safe for half a second after the damage was found.** It confirms its answer with the stores, which stop last. A store now attests only while its node's agent answers.

**The other files** needed nothing. A log that lacks a middle frame is corrupt, and one that lacks its end is [an old disk](../../decisions/correctness/a-disk-that-is-a-moment-old.md), as is an old
identity. A chunk's checksums include its name, which is never reused, and a chunk whose slot was lost is fetched when the store compares lists at its start.

**What is left.** Damage that nothing has read yet still counts as a copy, as rot does: for six minutes or more after a start with 10 GB of metadata, and for a chunk until
the store's scrub or a reader reaches it. A table into which an earlier release has already copied an old page is sound in itself. Only `fsck`, which compares replicas, finds that.

**Cost.** 8 bytes of memory for each page, up from 1: 21 MB for 10 GB. A read that hits redb's cache costs nothing more. For one that misses it, 600,000 lookups in 1 GB took 4.9, 6.4,
5.2 and 5.4 s of CPU with the check, and 4.0, 6.4, 5.3 and 4.2 s without, run in turn. That is up to 2 µs on 8, and within the noise.

**Tests.** `an_old_page_with_its_old_checksum_is_reported_or_harmless`, `a_snapshot_whose_last_pieces_were_lost_is_not_taken_for_a_whole_one`,
`a_running_replica_finds_lost_writes_that_the_page_cache_hides`, `status_is_not_safe_until_a_disk_that_lost_writes_is_rebuilt`, and `baton check run lost-writes`.

**A wrong guess.** We expected a simulated disk that loses writes at random to find the bug. Without the fix (`sabotage="old-pages"`), 300 seeds of 300 passed. Probably such a loss
nearly always includes a page with no earlier version, whose CRC gives the rest away. Once the nemesis also put single old pages back, 5 seeds of 200 failed:
three with a panic in redb, one with replicas that differed and one with a wrong read.

With the fixes for this and for [O7](o7-restart-after-a-failed-sync.md), 3,157 fresh seeds of bad syncs and 937 ordinary ones passed.

**On real processes,** a second tester put old stretches back in state files of up to 544 MB, logs and identities, and found no wrong answer. Four stretches of 4 MiB were each found within 2.4 s, before `status` said safe.
No healthy disk was called damaged: through kills on ext4, XFS, Btrfs and tmpfs, full disks, and four minutes of kills, wipes and trims on a file of 545 MB that release 0.1.0 had written.
But `fsck` read through the caches: see [C2](c2-status-vouches-for-missing-copies.md).
