# Snapshots, restores and diffs

**The problem.** Three copies do nothing against `rm -r` or a runaway job. Nothing undid a mistake, and a `tar` of the live tree silently missed a shot that was being moved.

The figures are of the dev build, with five nodes on four cores of a machine whose load was about 60. Trust their order of magnitude.

## The cut

| Option | Verdict |
|---|---|
| Pause every shard, as GPFS does | Not built. One slow shard would stall the farm every five minutes. |
| A snapshot for each subtree, as Ceph has | Not built. Renames and hard links between subtrees each need special cases. |
| A trash for unlinked files | Not built. It undoes no overwrite, and would keep every scratch frame. |
| **An expiry number that expires nobody** | Chosen. For I3 that number already rode on requests, answers and votes, which is Chandy and Lamport's marker. |

`crates/models/src/snapshot.rs` has six rules, and drops each in turn. Two are easy to miss. A participant must log the decision's number before it finishes. And so must the lock's shard, although that
transaction only ever *aborts*: otherwise a snapshot can have the second of two directory moves without the first, and so a loop. The design also put the number on sightings. Nothing needs it there, since
the prepare checks what was sighted, and the lock orders the moves.

`create` cannot return when the council has logged the snapshot. A shard hears of it later, so `create && rm -r` could put the `rm` into the snapshot. It asks every shard: 24 to 27 ms in all.

## Changes that straddle the cut

The design back-dated three kinds of change. We did none of them that way.

| Change | Design | What we built |
|---|---|---|
| A transaction that a participant finishes after the cut | Back-date its records, and show `nlink` 1 for directories, whose counts could miss it | Run its steps again in each snapshot that followed the decision. The claims are there too, so they are as valid as in the present, and counts and mtimes are exact. |
| A large truncation that is half done | Back-date each step, and make readers wait | Snapshots keep the pending pieces like extents, and a reader lays them over the rest. |
| An orphan that is reaped after the cut | Back-date its death | A version is kept only up to the last snapshot in which its inode has a link. |

## Garbage

The design kept old versions of each chunk's count. With the rule for orphans that would have lost data: a count is filed under the inode that *wrote* the chunk, and after a restore that inode is gone while
another names the chunk. So each old extent *pins* its chunk in a count of its own, and a chunk is garbage when both counts are gone. `fsck` reads the old extents and not the pins, so it does not take their word.

Versions are indexed by their last snapshot and their birth. Dropping a snapshot then skips straight to those that neither neighbour has, and moves nothing. Lists for each snapshot, as ZFS has, would have been merged
into the neighbour's 288 times a day.

Retention counts snapshots and does not age them. The simulator's clocks jump by a day, and by age one such jump on the council's leader would drop all the recent ones.

The margin at which scheduled snapshots are dropped had to fit between two others. The read cache fills a disk until a tenth is free, and a store until a twentieth is, so the obvious tenth would have
dropped every snapshot of a healthy cluster. It is a thirteenth.

### A full shard

Our first tests filled the cluster with large files, which leaves the shards their reserve. Filled with 55,279 files of 1,000 bytes, and then given a snapshot, five disks of 96 MiB went from 2.4 MiB free to none within
4,147 unlinks. The cluster stopped, and deleting the snapshot could no longer be logged. An unlink adds two versions, and the reaper then moves the file's inline bytes to new pages while the old ones are still partly in use.

No reserve is enough for that, since it grows with the number of files. So a shard that may not grow refuses what would add a version, as ZFS does, and passes over the orphans that snapshots have. Such a deletion would have freed nothing.

We also first dropped scheduled snapshots when any one shard was full. On a farm whose disks are shared with scratch space, three of 400 would then have cost the whole tree its month.

## Where users find them

| Option | Verdict |
|---|---|
| `.snapshots` inside the tree | Not built. Every cache of the mount takes a node's number for an inode's, and would have needed an exception. |
| `baton snapshot mount` by the user | It needs a storage node's key. |
| **A second mount that the node serves** | Chosen. It shares the mount's connections and cache, so a workstation can have one. It is a setting, since only the admin knows a free path, and 0.2.0 refuses a file that has it. |

A `find` that stats 20,000 files took 0.36 s cold and 0.28 s warm in a snapshot, against 2.5 and 0.83 s in the live tree. A cold 400 MiB read ran at 690 against 749 MB/s. Each is one run.

## Restoring

| Option | Verdict |
|---|---|
| Through a mount, with a call that shares extents | Not built. New directories land on random shards, and a chunk's count cannot cross shards. |
| Build a detached tree, and attach it | Not built. A crash leaves inodes with links and no names, which only `fsck --repair` finds. |
| **Clone each inode as an orphan, and graft it by an ordinary transaction** | Chosen. Every moment is a sound tree, and the reaper takes what is left. It needs no session: a late copy of a graft finds another version of the inode. |

20,202 names with 419 MiB took 3.2, 3.5 and 4.0 s. That is two commits a file, with 128 files under way; nothing is batched yet.

Two holes showed while writing it, and one test has both. A clone whose shard hears of its graft ten minutes late would have been reaped, leaving a dangling name. And as an orphan it was not kept for a snapshot
that the late commit then gave it a name in.

## Diffs

The design had each shard scan all its records. That is not needed: the index of versions lists what changed, and a new file shows in its directory. One change among 20,000 files took 19 ms, and
60,607 new paths 0.23 s. An inode remembers only one of its names, so the diff counts the names that it meets, and reads every directory only if some are missing.

- Four of the first 600 seeds found paths that had not changed. A late commit gives each snapshot a record of its own, so the shard now compares the inode's version too.
- `rsync --delete-missing-args` fails on a path whose parent has gone, hence `--prune`. It also takes mtimes within one second for equal, hence `--modify-window=-1`.

## What they cost the live tree

No call gains a request. Each record that is written costs one or two more look-ups in the table, and the first change of a record after a snapshot two more records. Each snapshot costs every shard two small entries.
We have not timed `shot` with and without them.

## Evidence

Three safeguards were taken out together, and a test of each failed: the participant's wait for the decision's number, the late commits, and the pinned chunks in the lists that repair trusts.

Random seeds found the same build out at the 124th.

The first six failures in the simulator were the checker's own. It demanded buffered writes of a snapshot, through an iterator that an earlier guard had used up.

## From outside

A model that had written none of this tested it on five storage nodes and two workstations. A script made each random change to the tree and to a local mirror. Between changes it took, compared, restored and deleted snapshots.
Meanwhile four threads moved files and directories, and one appended a count to eight files from two nodes. Each snapshot had to have every name once, and the count with no gap.

| Run | Result |
|---|---|
| 60 s with no fault: 50 snapshots, diffs and restores | The slowest of 5,699 appends took 96 ms. The script wrongly expected the `snapshots` directory to keep inode numbers, so this run's comparisons with it count for nothing. |
| 170 s, and 100 s after the fixes: 57 snapshots, 55 restores, 33 pairs of nodes killed or paused | No breach. |
| Beside those, 13 rounds of `import`, `cp -r`, `rm -r` and racing or killed restores of 1,230 files | Each tree was whole or absent. |
| Two disks wiped and rebuilt, and then two other nodes killed | 100 MiB that only a snapshot had read back. |
| All nodes killed, and then every snapshot deleted | Restored trees were whole, nothing stayed pinned, and `fsck` was clean. |

It found [A21](../../bugs/commands/a21-a-tidied-restore-passed-for-whole.md), and three lesser faults, all mended:

- `baton cp` and `import` would not copy from `baton snapshot mount` onto the originals. An unchanged directory has the same number and ctime in both, which they took for one directory mounted twice.
  Showing other numbers there would have made tools such as restic read everything each night, so the commands look at the mount's type.
- `restore --to /tmp/x` said "Restored /tmp/x", having made `tmp/x` in the tree. For a path on a mount of snapshots it said that the snapshot had no such file.
- `baton cp /dev/null x` made a device.

Partitions, power cuts, full disks and the schedule's ageing were not tried.
