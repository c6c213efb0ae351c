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

Where programs have used the target or a source in the last three seconds, a store copies for a moment and then rests in proportion.
Contention makes the copying slower and so the rest longer, and there is no rate to tune. Last copies do not rest.

My first version copied one chunk at a time. The test that swaps members under three steady writers of small chunks never finished:
the writers were faster than the rebuild, so each swap took many times as long as the last. Bursts of 1 MiB fixed that.

The rest was at first always four times the burst. That is too little where every node takes part, and too much where few do: a task
reads from all the stores, so what it feels is the share of stores that are copying times the share of the time that they copy. That
product is now held at 15%, and no store takes more than half its time. With 400 nodes, about 120 take part, so each takes half.

## Measured on one machine

Real nodes, all sharing one disk, with the first rule for resting. A node is killed and drained; the time runs until every trio has three copies.
For time against cluster size, see [trios-per-node.md](../design/trios-per-node.md).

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

## Measured on separate machines

`scripts/farm DIR rebuild 1200 --fsync --scale 0.2 --warmup 5 --rate R`, with half a task a second for each node: one run at each size.
Each virtual machine had two cores, a disk that wrote 225 MB/s with syncs, and a link that carried 71 to 191 MB/s of plain TCP (median
156). Each node held about 4 GB. The times include up to a second's wait for the council, and moving the shard replicas.

| Nodes | idle: s, MB/s | under `shot`: s, MB/s | `shot` before: p50 / p99 ms | during |
|---|---|---|---|---|
| 8 | 9.1, 419 | 56.9, 72 | 297 / 613 | 262 / 467 |
| 16 | 4.2, 898 | 32.1, 129 | 348 / 602 | 342 / 627 |
| 32 | 3.0, 1,253 | 19.4, 202 | 338 / 1,172 | 414 / 1,163 |
| 8, built to copy half the time | 7.6, 496 | 28.2, 160 | 279 / 575 | 305 / 1,451 |

No call failed and no answer was wrong. Each p99 rests on 60 to 310 tasks. At 32 nodes the longest task took 4.7 s before the rebuild and
2.4 s during it.

- **Under load, p99 rose by 4% at most**, and the fourfold median did not come back. It probably came from eight stores sharing one disk.
- **At half the time, one task took 2.5 times the longest before it**, though the median rose only a tenth. That run is harsher than a large
  cluster, where no node is a source and a target at once, but it is the only evidence, and it does not show that 1.5 times holds there.
- **Idle, the targets got only 33 to 46% of their links**, against a goal of 70. A rebuild lasts as long as its slowest target, some have
  twice the trios of others, the links differed by a factor of 2.7, and two cores also ran TLS and the network's tunnels. We did not
  separate those.

## A projection, not a measurement

At Kestrel, 400 nodes with 40 trios each, a full 4 TB node is 100 GB for each of 40 targets. Take each to use the same share of a 10 Gb/s
link (1,180 MB/s) as it did above, which assumes that its disk and processors keep up.

| | share of the link | for each target | the rebuild, after the minute that the node has to return |
|---|---|---|---|
| idle, or last copies | 39% | 460 MB/s | **3.6 minutes** |
| in use, copying half the time | 17% | 200 MB/s | **8.3 minutes** |
| in use, as it was: 24 trios and a fifth of the time | 7% | 80 MB/s | 35 minutes |

At the rates that the small machines really reached, the second row would be an hour.

## Asking the shards once

After a restart with a holder away, a new member asks every shard which chunks its trio should have. Each trio did that alone, and each time the shard read all its chunks.
A trio asked eight shards at a time, so eight that were down stopped it, and any change among its holders threw away what the others had said.

Now a store keeps a queue for each shard, and one pass serves all the trios in it. It waits a second for them to gather. Those that come later share the next pass, so a store never has two on one shard.
A pass whose shard does not answer gives up its turn and keeps its place.

| In the simulator, one node dies after a restart of all | Before | After |
|---|---|---|
| Passes over a shard's chunks, with 6 nodes | 180 | 30, one for each store and shard |
| With 16 nodes and all shards but one down for 2 minutes: stores that still had to read that one afterwards | 11 | 0 |

Those trios were empty. Large ones end their copying further apart, and share fewer passes; that was not measured.

Not done: asking before the copying, which would always make one pass, but would hold the names of all the store's future chunks in memory.
Nor does a trio complete without a shard that is down. That shard may name a chunk which only the silent holder has, and completion takes that holder out of the map. The chunks are copied meanwhile.
