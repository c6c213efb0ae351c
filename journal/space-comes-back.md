# Does space come back on real disks?

Garbage collection, the scrub and full disks had been tried only in the simulator. This is one run on real mounts, with five nodes
on one busy machine (load average 79 to 295 on 32 cores). **The churn lasted 12 minutes, not an hour.** The hour is only simulated.

## Churn, then deleting everything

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

Not tried on real mounts: the read cache giving way, small files filling the disks, and a full ext4 or XFS.
