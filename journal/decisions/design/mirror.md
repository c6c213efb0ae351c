# `baton mirror`

**The problem.** The off-site backup was 55 lines of shell around `rsync` and `tar`, with 40 more to restore. It sent a changed file whole, and all that lay below a moved directory. It read each changed file twice.
Outside testers (models) had found over a dozen bugs in it, nearly all from one cause: `rsync` knows files by their paths. Two were still open: [keeper-2](../../bugs/commands/keeper-2-very-long-paths.md) and [steward-3](../../bugs/commands/steward-3-the-restore-read-holes.md).

## The design

The receiver keeps an index of the copy, by the tree's inode numbers: each inode's attributes, names and extents. An extent is known by its chunk and its offset in that, or by a hash of its inline bytes.
The shards' lists of changed inodes only say where to look. A pass stages what differs, commits the new index together with the steps that update the copy, and then takes those steps.

| Question | Chosen | Rejected, and why. None of these was built |
|---|---|---|
| What is the new snapshot compared with? | The receiver's index | The last snapshot, with a receiver that has no state. A file that failed, a deleted snapshot and a recovery each make the copy differ from it, and each would need code of its own. Finding a changed file's other names would read every directory. |
| What says where to look? | `ListChanged` | The feed of changes. It is bounded, has no cut that matches a snapshot, and begins only at level 9. |
| When does the copy change? | After everything has been staged | As changes arrive. The copy would be no snapshot for the length of a pass, and a sender that dies would leave it so. The price is one more rename for each file, and room for both versions. |
| How are moves ordered? | Take all names, deepest first; then give all, from the top | Ordering them by their dependencies. Swaps and inversions need temporary names anyway, and this way each phase can simply be repeated. |
| How is a file changed? | Anew from the old copy and the changes, up to 64 MiB that stay; beyond that in place, with its names taken away meanwhile | Always anew: a byte in a file of 100 GB would copy it all. Always in place: every changed file would lack its name for a moment. |
| Who drives? | The sender | A receiver that pulls is simpler, but a vault that has been broken into could then read outside its directory. |
| Where is the copy? | `DEST/tree` | `DEST` itself. Whoever owns the tree's top could then rename the index, and a mirror of a mirror would collide with it. |
| Where does the lag come from? | The age of the mirror's oldest snapshot, in the map | A file for a collector, or a port. Both say nothing once the command's machine is dead. |
| What shows an unmounted disk? | The snapshot's name has a hash of the destination, so the cluster knows that there was a mirror; and `/etc/fstab` | A file on the sending node. Another node may run the next pass. |
| What is kept? | All that a pass replaces, but only in a pass that has a reason | Keeping it always grows without a bound. |

A recovery can undo changes, after which a version number is used again. So the index has no versions, and compares attributes and extents.

## The script's tests

Each was run against the command. These had to expect something else:

| Test | Then | Now |
|---|---|---|
| A path of 4,096 bytes or 1,100 levels | archived, and exit status 1 | mirrored and restored |
| A file too long for the vault | archived, and exit status 1 | packed, and restored by the same command |
| A ruined file is moved | the run fails, and the copy keeps the old name | nothing is read, and the good copy has the new name |
| The run after a failure | keeps all that it replaces | does so only for the reasons in the manual, since the index shows what a failure has left |
| The snapshot's mount is lost | nothing is deleted | there is no mount; the snapshot is deleted instead |
| A restore opens no private directory | the mode was read after each `tar` | the feed shows that the name came after the mode |

## Measured

[The manual](../../../docs/mirror.md#speed) has the times. The machine's load was 70 to 80, so trust the counts and the ratios. The million files were 100 clones of 10,000, made by `baton restore`.

- A pass with 100 changed files and a moved directory looked at 105 inodes of 1,011,112, and sent 20 KB. It took as long on 100,000 files, and so did a pass with no change: the 0.2 s is the snapshot, the checks and the index's commits.
- The first pass over the million took 89 s of CPU at both ends, two thirds of it in the kernel, and neither process had over 393 MB. That is about 90 µs a file, beside the nodes' share of the same four cores. It was not profiled.
  Each small file costs one request to its shard, one frame, and about ten system calls. A page of entries that carried its small files would remove the first two.
- Over a real `sshd` on loopback, 100 MiB took 1.6 s in a debug build. No link with a long round trip was tried.
- One pass of 100 MiB at `--limit 20M` took 12 s and not 5. The disk was busy with builds, and `syncfs` waits for those too; that cause is a guess.
- The sender, the receiver or both were killed 46 times at random moments, while 17 rounds of random changes were made to about 1,000 files. After each round one more pass left `rsync -c` nothing to find, and nothing was put aside. No power cut was tried.

## Wrong guesses

- A new reader for each pass seemed harmless. It registers a handler, so `--every` panicked in its second pass. No test ran two passes in one process, and a trial by hand found it.
- The alert on the lag named a metric that a cluster with no mirror does not serve, which failed the test of the alerts.

## What is left

- A file that was half sent starts again. One that takes longer to send than the link stays up never arrives.
- The copy has no checksums. A chunk's own cannot serve, since an extent may be any part of one.
- A copy that the script made is not adopted, so the first pass sends everything.
- A long sparse file that was staged, and whose pass was then given up, stays in `packed`.
