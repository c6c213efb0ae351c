# Does space come back on real disks?

Garbage collection, the scrub and full disks had been tried only in the simulator. These are two runs on real mounts, each with five
nodes on one busy machine (load average 50 to 295 on 32 cores).

## An hour of churn

`scripts/churn`, on the commit "Test the council at 1,000 nodes again". Four mounts made 53,412 creates, overwrites, appends and deletes,
which wrote 11,009 MiB, and read each file back through a random mount before changing it. None failed and none was wrong. Six times a
fifth node was paused for 15 s, just after it had begun to write 200 MiB.

| `du` of the data directory, MiB | node 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| start | 1 | 1 | 1 | 1 | 1 |
| after 10 minutes | 430 | 396 | 356 | 409 | 260 |
| after 30 | 449 | 409 | 377 | 375 | 268 |
| after 60 | 360 | 331 | 303 | 340 | 270 |
| 1, 2 and 3 minutes after `rm -r` | 11 | 11 | 11 | 10 | 11 |

`baton fsck` was then clean, with no chunk and no garbage. What is left is the room that logs and tables keep.

A full disk would have done worse. The sweep asked about every chunk in turn, half a millisecond each, and then rested four times as
long: with four million chunks, an orphan would have waited hours. Each chunk is now also asked about as its grace period ends.

## An earlier, rougher run of 12 minutes

Four mounts made 32,460 creates (500 bytes to 1 MiB), overwrites, appends and deletes, at 8 MB/s in all: 5.76 GB. None failed, and
the 691 files left (187 MB) read back right through other mounts.

The run was rougher than planned. The script that fenced a writer paused node 4 and then hung on its mount, so that node stayed
paused from minute 1 to minute 11.5. The others rebuilt its data, and it came back 30 s before the end.

| `du` of the data directory, MiB | node 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| start | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| peak, sampled every 10 s | 435 | 409 | 403 | 421 | 301 |
| 1 minute after `rm -r` | 65 | 68 | 69 | 68 | 86 |
| 3 minutes after | 32 | 33 | 32 | 32 | 38 |
| 5.5 minutes after | 14 | 12 | 11 | 11 | 22 |

`baton fsck` was clean at 3 and at 5.5 minutes. It did not reach zero while we watched:

- The shards' files kept 8 MiB a node, and 17 on node 4. Logs and tables keep room to grow into.
- `fsck` counted 88 files "unlinked but kept" at 3 minutes, and 20 (4.7 MiB) at 5.5. Probably they were unlinked while node 4 could
  not say whether it had them open, and were waiting out `ORPHAN_GRACE`. That is from reading the code; no run confirmed it.

## A fenced writer, and rot

The writer was paused 40 MiB into a file and evicted. The file kept the first 20 MiB. When the writer woke, 16 MiB that nothing
named were on the stores, in up to nine copies. A minute later there were three, and six minutes later none. The file itself had
been deleted by then. A first attempt left no orphans: all 18 MiB were committed before the eviction, though `fsync` gave `EIO`.

Four bytes were overwritten in one copy of a chunk that nobody read. The scrub's first pass, which starts 45 s after the node,
reported it 27 s later, and a good copy was afterwards found on that node. The store was nearly empty: at 8 MiB/s, a pass over
4 TB takes five and a half days.

## What is now tested

- `crates/baton/tests/full.rs` puts each node on a tmpfs of 256 MiB. Writes avoid one full disk. A full cluster gives `ENOSPC`,
  keeps what it acknowledged, deletes, and recovers. It found no bug, and passed three runs of three, in 24 to 27 s.
- `crates/sim/tests/cluster/space.rs` churns for a simulated hour (618 MB, one seed, no faults). Each disk goes from 0.2 MB to
  between 6.0 and 8.4, and is at 1.6 or less three minutes after everything is deleted.

The read cache giving way is now in `full.rs` too. Not tried on real mounts: small files filling the disks, and a full ext4 or XFS.
