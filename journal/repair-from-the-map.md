# Repair has no plan: each store reads the map

The design gave the council "repair plans". There are none. The council raises a trio's epoch and calls a member incomplete; that
member does the rest and reports. The chunks on its disk are the only record of progress, so a rebuild survives a new council
leader, a dead source and its own restart with no code for any of them.

## What the design left open

- **Writes in flight at the seal.** Waiting for them needs a count per epoch. Instead a store reads the epoch for its answer *after*
  the chunk is in its index. Whatever it acknowledges at an old epoch was then listed before its map moved on.
- **A durable seal.** No record per trio is needed. The store syncs its map's version, and after a restart waits for one as new.
- **Members that are leaving.** A leaving member is trusted to have everything, which stops being true with the first write that goes
  to its successor. So a trio takes no chunks while any member is leaving. Writers have dozens of other trios.
- **"Complete" is only the council's belief.** A disk can lose a file. So a new member copies from every holder's list, and
  a reader does not believe one store's "not here" while another could be asked.
- **Copying garbage back.** Members that compare lists would undo each other's deletions for ever. The sweep therefore deletes on
  all holders, and a store remembers its last 65,536 deletions.

## A list that is too short

At first one complete holder's list was enough to finish. But a store makes its list from the files that it finds. If some were deleted
while it was stopped, and the other holder did not answer, the new member was logged as complete without those chunks. A member that
was leaving could then drop the last copy.

1. *Always wait for two lists.* With two nodes dead there is only one, and that rebuild is the most urgent of all.
2. *Distrust any store that has restarted, until it has compared lists.* After a power cut from which two nodes never return, their
   trios would stay incomplete although nothing was lost.
3. *Let a store know what it has lost.* Chosen. It keeps an empty file for each segment in `store/roll/`, and writes unused slots out, so
   that a missing file, a short one and an unreadable slot all show at its start. That costs one directory sync for each 64 MiB.

A store that finds a loss says so with its lists, and copies back what it lacks at once. Such a list finishes a rebuild only when every
holder has been heard, or after ten minutes. Even a full list waits 20 s for a holder that is late but not silent, because a store
cannot notice that its whole directory has been put back as it once was.

My first version counted a new disk as one that had lost everything. Two old tests failed: they kill a source within three seconds of
the cluster's start, before the stores have compared their empty lists.

## Pacing

Where programs have used the target or a source in the last three seconds, a store copies for a moment and rests four times as long.
Contention makes the copying slower and so the rest longer, and there is no rate to tune. Last copies do not rest.

My first version copied one chunk at a time. The test that swaps members under three steady writers of small chunks never finished:
the writers were faster than the rebuild, so each swap took many times as long as the last. Bursts of 1 MiB fixed that.

## Measured

Real nodes on one machine, all sharing one disk. A node is killed and drained; the time runs until every trio has three copies.
For time against cluster size, see [trios-per-node.md](trios-per-node.md).

| Idle cluster | rebuilt | rate | `dd` with a sync, just after |
|---|---|---|---|
| 8 nodes, quiet machine | 1,480 MiB in 1.27 s | 1.22 GB/s | 1.5 GB/s |
| 6 nodes, busy machine | 1,516 MiB in 1.60 s | 0.99 GB/s | 1.2 GB/s |
| 8 nodes, busy machine, twice | 619 MiB in 1.07 s, 599 MiB in 0.76 s | 0.61, 0.83 GB/s | 1.9 GB/s |

That is about 80% of the disk in the longer runs. In the short ones, starting the command and the council's steps weigh more.

`shot --fsync` at a fixed rate on 8 mounts, with a ninth node dead, while its 1.2 GiB is rebuilt or not. Each run is about 100
tasks, so its p99 is little more than the worst task.

| p50 / p99, ms | no rebuild | rebuilding |
|---|---|---|
| 12 tasks/s, busy machine, a fresh cluster for each | 136 / 336, 195 / 327 | 203 / 397, 195 / 364 |
| 16 tasks/s, busy machine, one after the other | 233 / 646, 306 / 847 | 262 / 579, 415 / 1,091 |
| 16 tasks/s, quiet machine, one after the other | 68 / 482 | 281 / 661 |

p99 stayed within 1.4 times in every pair. But the quiet run's median rose fourfold, and I have not found out why. Eight stores that
each take a fifth of the time take more than all of a disk that they share, and the drain moves shard replicas too, which is not paced.
Those rebuilds took 6 to 12 s, about 13 to 23 MiB/s for each target.

## A projection, not a measurement

At Kestrel, 400 nodes with 24 trios each, a dead node's data goes to 24 targets. A full 4 TB node is 167 GB for each.

- **Idle, or for last copies:** one store wrote 650 to 900 MB/s on a busy disk (`chunk-layout.md`), which is within a 10 Gb/s link.
  That gives **3 to 4.5 minutes**, after the minute that the node has to return.
- **In use, as a farm always is:** a 4 MiB chunk should take about 10 ms to read, send and sync, and is followed by 40 ms of rest.
  That is 84 MB/s, and **33 minutes, which misses the target of 10**. At the 450 GB a node that Kestrel holds today it is 4 minutes.

To meet the target with full disks under load, a node needs about three times as many trios, or the rest must be shorter. The second
is one constant, but should be chosen by measuring on machines that each have their own disk, which has not been done.
