# A disk that was not tight had no limit on its checkpoints

**Found** by `a_mount_that_dies_in_a_full_cluster_keeps_only_what_it_has_open`, once a shard's answer had grown by a byte and so shifted the timing of its seed. Node 0 was catching up with a mass deletion, on a disk of 48 MiB.

| Time, s | Free, MB | Tight | Owed, MB | Credit, MB |
|---|---|---|---|---|
| 191.83 | 4.3 | yes | 3.8 | 3.7 |
| 191.92 | 5.5 | no | 5.0 | 4.9 |
| 192.22 | 4.0 | no | 12.3 | 3.4 |
| 192.32 | 2.4 | no | 25.6 | 1.8 |

That checkpoint failed with `ENOSPC`, and the node took its disk out of service.

Committed commands waited for a checkpoint only on a tight disk. This one had just risen above that mark, and a disk that is not tight is measured only once a second. Our first guess, that the credit was too large, was wrong.

**What failed.** Two fixes were tried first, and each made that seed pass and others fail with the same error.

| Tried | Then failed |
|---|---|
| Commands wait on any disk whose credit they exceed ("Hold commands back on any disk that could not pay for them") | Four tests of `full_disks`. In the one that we traced, a node that was needed had used up its ballast while the disks filled, and ran out later as it deleted. |
| A checkpoint that leaves little free marks the disk as tight at once | One of the four that were run |

The traced failure looks like [a second bug](a-starved-node-ran-out-of-room-as-it-caught-up.md#the-same-before-it-was-starved), which has since been mended.
The first fix also left a held replica waiting for the next tick, both to begin its checkpoint and to go on afterwards, so it fell further behind.

**Fix.** Commands wait on any disk whose credit they exceed. The checkpoint then begins at once, and the replicas go on as soon as it has ended.
With both fixes, that test passed on seeds 1 to 18, and so did the rest of `full_disks`. The same seeds were not run without them, and any change of timing gives these tests a new history, so no one test shows this bug.
The debug line `a checkpoint begins` gives the figures above.
