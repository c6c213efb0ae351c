# Checkpoints fill the holes of a trim, and can use up the disk

**Found** by running `full_disks` on other seeds (`BATON_SEED_OFFSET`), in a release build from before the fixes for [a disk that was not tight](a-disk-that-was-not-tight-had-no-limit.md)
and for [a node that was not yet starved](a-starved-node-ran-out-of-room-as-it-caught-up.md#the-same-before-it-was-starved). A run takes about a minute, optimised or not.

| Test | Seeds | `ENOSPC`: a node that lagged became needed | `ENOSPC`: deleting, as below | `ENOSPC`: not tight |
|---|---|---|---|---|
| `a_mount_that_dies_in_a_full_cluster_keeps_only_what_it_has_open` | 1 to 18 | 2 (seeds 7 and 15) | 1 (seed 4) | 0 |
| `no_unlink_is_refused_as_a_full_cluster_is_emptied` | 1 to 8 | 0 | 0 | 0 |

On seed 4, node 1 had dropped its tables and trimmed its state file. Then the mass deletion began. The disk was tight, and every checkpoint kept to its credit, but for one entry.

| Time, s | Free before, KB | Owed for keys, KB | Free after, KB |
|---|---|---|---|
| 186.312 | 4,940 | 3,240 | 4,096 |
| 186.347 | 3,305 | 1,978 | 2,687 |
| 186.369 | 1,716 | 864 | 1,311 |
| 186.386 | 598, and now needed | 270 | 442 |
| 186.389 | 262 | 266 | 66, and the next failed |

**Cause.** The credit assumes that a checkpoint soon uses the pages that earlier ones replaced. But redb cannot tell those from the holes that a trim has punched, and takes small gaps first.
The test below shows that. That it is what happened on seed 4 is inferred from the figures: a reader that kept the old pages in use would look the same, and no trim helps then.
The replaced pages keep their space, and a trim comes only once the contents have fallen by 1 MiB. Release 0.3.1 has the same rule; it was not run.

**Not mended.** One fix was tried ("Trim a tight disk when checkpoints have used a quarter of its room"). On a tight disk a checkpoint also trims if the free space and the ballast together have fallen by a quarter, and by 64 KiB, since the last trim.
It passed the test below, but `longer_names_do_not_stop_a_full_cluster` failed with it (node 3 stopped with `ENOSPC`), so it was removed. We do not know whether it caused that or only gave the seed a new history.

**The likelier cause of that failure** is a reader. At 27.73 s a hollow node had room again, and so could ask for snapshots. From 27.75 s node 3 went from 1,032 KB free to none in 0.4 s, and five trims gave nothing back.
A leader keeps a view of its table while it sends a snapshot (`snapshot.rs`), and redb reuses no page meanwhile. We did not confirm that node 3 was sending one. A later failure of that test [did have that cause, which is mended](a-snapshot-used-up-its-senders-disk.md).

**The fix's cost.** A disk that is not tight never trims, and pays one more `statvfs` and `fstat` for each checkpoint. Five disks that fill and are emptied trimmed 74 and 80 times in all on two seeds, against 27 and 33.
That build also held commands back on any disk. It passed the first test on 7 seeds of 8, and on the other a node that lagged became needed, which it had no fix for. So few runs show no change in the rate.

**Wrong guess.** The log grows by up to 1 MiB at once, which is more than the floor of these disks. But in the runs that we looked at it had stopped growing long before they were full.

**Other gaps.** A needed node with no room still takes entries, so nothing proves that a checkpoint fits. A real node then uses its ballast, and waits for room after that. The simulator's do neither, and stop.

A node that is not needed may owe all of its room above the floor, at 4 KiB for each key, though a key can cost more. A follower with 4 MiB free and a floor of 256 KiB, which caught up with 3,000 rewrites
of whole pages, had 124 KiB left after one checkpoint and failed in the next. No disk of over 20 MiB has so low a floor. Halving that credit may mend it, and has not been tried.
The test for that is in the fix's commit; it fails, and the next commit removes it.

**Test.** As of "Scatter the holes in the test of trims, so that it fails without the fix", consensus's `groups` had `checkpoints::checkpoints_that_add_nothing_do_not_spend_the_disk_on_the_holes_of_a_trim`. It fails without the fix. Our first try, with one large hole, passed without it.
