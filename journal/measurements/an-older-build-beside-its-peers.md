# An older build beside its peers

This was the manual's page of benchmarks until [0.3.0 was timed beside the same peers](0-3-0-beside-its-peers.md). Its build is older than 0.1.0.

In that comparison, a task's p99 wait on the main job, on a fresh cluster, was about a tenth of the best peer's, and a third of our own `baseline`'s. Eight of the
eleven targets below were met. BatonFS was slower than MooseFS at `render --fsync` and at reading large files, and not twice as fast at
creating files in one directory. Every run of BatonFS had 0 wrong answers and 0 errors.

Median (lowest–highest) of three rounds. "Times better" compares the medians, and "by round" compares each round with the best
peer of that round. Every run is in `docs/results/comparison.csv` of the commit "Record what 0.3.0 gained, and what it missed".

| Row | BatonFS | Best peer | Times better | By round | Target | |
|---|---|---|---|---|---|---|
| paced `shot`, p99 ms | 99.6 (95.4–133) | MooseFS 1,191 (1,124–1,292) | 12.0 | 8.9, 10.3, 11.3 | 4 | met |
| `shot --fsync`, tasks/s | 167 (163–169) | GlusterFS 22.8 (9.8–24.2) | 7.3 | 7.3, 6.7, 11.1 | 5 | met |
| `shot --fsync`, CPU ms a task | 48.6 (45.6–55.2) | MooseFS 613 (564–698) | 12.6 | 10.2, 12.6, 15.3 | 5 | met |
| `render --fsync`, tasks/s | 210 (163–353) | MooseFS 250 (213–252) | 0.84 | 1.40, 0.84, 0.77 | 1.5 | **MISSED** |
| `hotdir`, creates/s | 4,232 (3,896–4,468) | MooseFS 3,047 (2,197–3,177) | 1.39 | 1.77, 1.41, 1.39 | 2 | **MISSED** |
| `append`, per second | 4,751 (4,639–4,883) | CephFS 763 (754–867) | 6.2 | 5.3, 6.5, 6.2 | 5 | met |
| `storm`, p50 ms | 12.2 (12.2–12.7) | GlusterFS 29.1 (28.1–29.1) | 2.39 | 2.29, 2.30, 2.39 | 2 | met |
| `locks`, per second | 865 (815–870) | MooseFS 526 (473–577) | 1.65 | 1.73, 1.65, 1.51 | 1 | met |
| `stat`, per second | 9.0M (8.6M–9.2M) | GlusterFS 7.0M (6.1M–7.0M) | 1.29 | 1.23, 1.28, 1.51 | 0.5 | met |
| `stream`, write MB/s | 746 (640–784) | GlusterFS 572 (569–577) | 1.30 | 1.28, 1.37, 1.12 | 1 | met, but [see below](#where-we-lose) |
| `stream`, read MB/s | 3,544 (3,150–3,788) | MooseFS 4,419 (3,912–4,480) | 0.80 | 0.79, 0.86, 0.81 | 1 | **MISSED** |

`render --fsync` has a second target, four times GlusterFS. At 2.1 times (3.4, 2.1 and 1.9 by round), that is **MISSED** too.

## Where we lose

- **The main job is slower just after a flat-out run.** Once we repeated paced `shot`, on new files, on the cluster that had just run
  `shot --fsync`. Its p50 was 83 ms and its p99 178, at 376 ms of CPU a task, against 58, 95 and 182 on a fresh cluster a minute before. That
  is 5.5 times better than that round's best peer, not 10. An earlier comparison saw the same, and we have not found the cause. Two
  suspects are untested: a mount goes on renewing the last run's names for a while, and for two minutes its warming may still spend on that run's files.
- **The paced figure is bought with CPU, and on a quick network.** That build [fetched ahead](../decisions/speed/warming-the-kernel.md) from a reserve
  of 2 GiB, and only where a fetch took under 0.4 ms. Without it, three other runs on a quiet host had a p99 of 111 to 119 ms.
  Today's [prefetch](../../docs/data-path.md#prefetch) has a budget in bytes a second instead, and works across a network too.
- **`render --fsync`** did 353, 210 and 163 tasks a second, and the earlier comparison 323 (185–331). The host was quiet, and the CPU for a task
  did not vary. We suspect the disk, which takes about 13 GB of new blocks at 2 to 4 GB/s and then [420 to 470 MB/s](../decisions/speed/stalled-streams.md):
  a run writes nearly that much, and 163 tasks a second are 510 MB/s of synced copies. MooseFS does not wait for the disk. But we did not
  watch the disk in these runs, and cannot rule out that our own changes spend its burst sooner.
- **`stream` reads** are a fifth slower than on MooseFS and than at `baseline`, in every round. We have not profiled the difference. Since `baseline`,
  [only one store of three](../decisions/speed/stalled-streams.md#the-page-cache) keeps a large chunk in memory, which cost about a tenth when it was tried.
- **`stream` writes are not shown to beat CephFS.** It wrote 764 MB/s (758–811) in the earlier comparison, and we would be 0.98 of that. This time it
  ran last, after four other streams and after writing out 30 GiB of disk files, and probably found the disk's burst spent.
- **`hotdir`** is limited by [one thread on the directory's leader](../decisions/speed/a-leaders-cost.md).

## Each peer

An empty cell has no result. GlusterFS ran `hotdir`, `append` and `locks` in two rounds only.

| Row | MooseFS | GlusterFS | CephFS |
|---|---|---|---|
| paced `shot`, p99 ms | 1,191 (1,124–1,292) | 1,191 (982–1,292) |  |
| paced `shot`, p50 ms | 1,065 (998–1,191) | 830 (696–914) |  |
| paced `shot`, CPU ms a task | 771 (718–838) | 1,228 (1,046–1,275) |  |
| `shot --fsync`, tasks/s | 19.2 (15.2–19.6) | 22.8 (9.8–24.2) |  |
| `shot --fsync`, CPU ms a task | 613 (564–698) | 858 (818–1,700) |  |
| `render --fsync`, tasks/s | 250 (213–252) | 102 (87.2–104) |  |
| `hotdir`, creates/s | 3,047 (2,197–3,177) | 1,436 (1,395–1,476) |  |
| `append`, per second | 618 (577–621) | 335 (332–339) | 763 (754–867) |
| `storm`, p50 ms | 46.7 (46.7–48.8) | 29.1 (28.1–29.1) |  |
| `locks`, per second | 526 (473–577) | 257 (249–266) |  |
| `stat`, per second |  | 7.0M (6.1M–7.0M) |  |
| `stream`, write MB/s | 544 (517–581) | 572 (569–577) | 308 (188–409) |
| `stream`, read MB/s | 4,419 (3,912–4,480) | 2,263 (1,901–2,296) | 2,337 (2,089–2,422) |

CephFS started the paced row in every round, and never finished within the 85 s that we allowed for set-up, run and checks. In an earlier run of
the three peers alone, its p99 was 3,053 ms. What else was left out was not close in that run either.

Two peers gave wrong answers. CephFS lost over 3,000 records in each `append` run. GlusterFS had 11 to 16 wrong answers in each paced run, and over
1,700 in each run of `locks`.

## Against the baseline

The commit tagged [`baseline`](baseline.md) is the first that ran the main job. It took its turns with the peers.

| Row | `baseline` | Now | Times better | By round |
|---|---|---|---|---|
| paced `shot`, p99 ms | 315 (281–424) | 99.6 (95.4–133) | 3.2 | 3.2, 2.94, 3.2 |
| paced `shot`, p50 ms | 199 (162–273) | 72.3 (58.2–80.7) | 2.75 | 3.4, 2.77, 2.75 |
| paced `shot`, CPU ms a task | 165 (142–204) | 216 (182–240) | 0.77 | 0.85, 0.78, 0.77 |
| `shot --fsync`, tasks/s | 116 (80.6–119) | 167 (163–169) | 1.45 | 2.07, 1.37, 1.46 |
| `shot --fsync`, CPU ms a task | 83.8 (76.5–105) | 48.6 (45.6–55.2) | 1.72 | 1.89, 1.57, 1.84 |
| `render --fsync`, tasks/s | 217 (198–222) | 210 (163–353) | 0.97 | 1.59, 0.97, 0.82 |
| `hotdir`, creates/s | 2,241 (2,150–2,309) | 4,232 (3,896–4,468) | 1.89 | 1.74, 2.08, 1.83 |
| `append`, per second | 4,547 (4,465–4,931) | 4,751 (4,639–4,883) | 1.04 | 1.02, 1.09, 0.96 |
| `storm`, p50 ms | 14.3 (13.5–14.6) | 12.2 (12.2–12.7) | 1.17 | 1.14, 1.17, 1.11 |
| `locks`, per second | 409 (406–424) | 865 (815–870) | 2.11 | 1.99, 2.13, 2.05 |
| `stat`, per second | 5.7M (4.8M–5.8M) | 9.0M (8.6M–9.2M) | 1.58 | 1.78, 1.56, 1.63 |
| `stream`, write MB/s | 645 (616–684) | 746 (640–784) | 1.16 | 1.09, 1.21, 1.04 |
| `stream`, read MB/s | 4,496 (4,345–4,532) | 3,544 (3,150–3,788) | 0.79 | 0.78, 0.84, 0.72 |

Two gains cost CPU besides the paced row's. A round of `storm` takes 97 ms of it instead of 61. And while a lock is fought over, its leader
[polls](../decisions/speed/keeping-the-log-busy.md), which can take most of an idle core; even so, an increment costs 2.3 ms instead of 5.0.

`earlier-comparison.csv`, beside that file, has the earlier comparison, of the commit "Fuzz the two newest messages too" on a
busier host. It had a paced p99 of 157 ms, after a flat-out run, and lost `hotdir` (0.79 times) and `locks` (0.68). Its `previous` is a still older commit.

## How it was measured

- **The load** is an outside generator that knows only POSIX and checks every byte; `baton bench` has the same `shot` and
  `render` tasks. Eight mounts with four threads each. A `shot` task makes 2,000 stats, reads 200 texture tiles, a scene and 20
  cold files, writes and renames a 1 MiB frame, and appends to a shared manifest. `render` is its short form. *Paced* is 4 tasks a
  second with `fsync`, for 30 s after 10 s of warm-up, so its p99 is the second-worst of 120 tasks. `stream` writes 512 MiB on each
  mount and reads it on the next. CPU is that of all a system's daemons.
- **Departures from the generator's defaults**, to save time: the other rows run flat out for 5 s instead of 10, and `hotdir` starts with
  10,000 entries instead of 50,000. `shot` has 4,000 cold files, or 8,000 for BatonFS flat out; no mount read one twice.
- **BatonFS** is the commit "Journal: say more exactly what was repeated": eight nodes, default settings, TLS on. A later fix, "Recall a kept link
  count from whoever changed it when another mount sees the name", has not been timed.
- **The peers** are MooseFS 3.0.117, GlusterFS 10.3 and CephFS 16.2 through `ceph-fuse`, with six servers and three copies. The first two
  trust cached attributes for a second. MooseFS answers `fsync` before it syncs, and keeps one unsynced copy of its metadata.
- **Order.** The systems took turns at each row, and another began in each round, except that CephFS and the extra rows of GlusterFS came last.
  Paced `shot`, `shot --fsync` and `stream` each had a fresh cluster. `append`, `locks` and `hotdir` shared one, in that order, and so did
  `storm` and `render --fsync`. GlusterFS ran `stat` after `shot --fsync`, and CephFS `append` after `stream`.
- **The machine** is one 32-core virtual machine (AMD EPYC) that ran nothing else, with one virtual disk and loopback for a
  network. So these figures measure CPU cost and serialisation. [scale.md](../../docs/scale.md) has those for many machines.

**The host's noise favoured us.** The machine's CPUs waited 179, 40 and 178 s for their host in the three rounds of 15 minutes. It took at most
1.3% of the time during a run of BatonFS, but 10% during GlusterFS's worst `shot --fsync`, 8% during MooseFS's worst `hotdir`, and 5 to 6% during
`baseline`'s worst `shot --fsync` and `stat`. Round 2 was quiet throughout. On another machine of the same kind, MooseFS's paced p99 was once
847 ms and GlusterFS did 31 `shot` tasks a second; against those, our ratios would be 8.5 and 5.4.

## How far from the floor

The floors are estimates. They take a commit to cost 1 ms, of which [the disk is 0.4](what-a-commit-costs.md), and the disk to
write 2.7 GB/s, which is its burst. A commit is two round trips and three syncs; `crates/sim/tests/cluster/costs.rs` fails if any
operation's count rises.

| Row | What an operation needs | Floor | We are | What is in the way |
|---|---|---|---|---|
| paced `shot` | about 980 FUSE requests that read no data, 5 commits, 1 chunk, and 160 reads in a row unless they were fetched ahead | 47 ms at 15 µs a request and 160 µs a read; 21 with no reads | 1.5 to 3.4× above (p50) | Tiles that are still cold, three requests for each open, and a texture that is being rewritten. See [what is left in a task](../decisions/speed/warming-the-kernel.md#what-is-left-in-a-task). |
| `shot --fsync` | the same | not worked out | | A mount's one thread. A third of its time went on [waking callers](../decisions/speed/wake-ups.md). |
| `render --fsync` | 5 commits, and 1 MiB synced three times | 860/s, if only the disk counted; 145 once its burst is spent | 4.1× below | All nodes share one disk here, so [a log's sync waits behind chunks](../decisions/speed/keeping-the-log-busy.md). A mount makes one create, rename or unlink at a time in a directory. |
| `hotdir` | 8 FUSE requests and 2 commits, in 32 threads whose [creates overlap](../decisions/speed/overlapping-creates.md) | 13,000/s | 3.1× below | [The thread of the directory's leader](../decisions/speed/a-leaders-cost.md). |
| `append` | 1 commit, one at a time on a mount | 8,000/s | 1.7× below | [The commit](../decisions/speed/keeping-the-log-busy.md): three syncs and eight wake-ups in a row. |
| `locks` | 1 commit, one at a time in the cluster, since [the lock passes early](../decisions/speed/passing-a-lock-early.md) | 1,000/s | 1.2× below | The same. |
| `storm` | 1 commit with its recall; then 32 threads read 4 MiB | 1.9 ms on a local disk | 6× above | The kernel drops every page of a changed file, so [each mount copies 16 MiB](../decisions/speed/a-storm-of-readers.md). |
| `stat` | no request at all | a local directory | 1.4× below: 3.0M/s against 4.1M in [one run on 14 cores](wider-workloads.md) | The kernel's own checks on each step of a FUSE path. |
| `stream` | three copies written, one read | 650 to 1,330 MB/s written, as the disk's burst varies | 1.2× below, in [runs beside the bare disk](../decisions/speed/keeping-the-log-busy.md#stream-is-at-the-disks-limit) | The disk, and [the copy into new pages](../decisions/speed/stalled-streams.md#the-page-cache) of the page cache. |

There were two further goals. A tenth of the best peer's p99 was reached in two rounds of three, and only on a fresh cluster. For 80% of what the disk
allows, `stream` wrote 84% in those runs beside the bare disk, but only 56 to 83% if the disk gives the 2.7 to 4 GB/s that we have seen at other times.

## Wider workloads

`baton bench` has seven more workloads. These are medians of three short rounds beside the best peer, on 14 cores of a machine whose other
cores and disk were busy; rounds differed by up to twice. [The journal](wider-workloads.md) has the ranges, settings and causes.
The aim was to lose none, and it is **MISSED**.

| Workload | BatonFS: p50, p99 ms | Best peer run: p50, p99 ms | |
|---|---|---|---|
| `listing`: `ls -l` of a growing directory | 182, 573 | GlusterFS 868, 1,433 | won |
| `python`: start from a tree that was just written | 100, 131 | MooseFS 332, 485 | won |
| `publish`: rename and symlink swap under readers | 5.4, 20 | MooseFS 16, 34 | won |
| `image`: small writes, and a seek back to the header | 88, 121 | MooseFS 84, 117 | about level |
| `tail`: a log read from another node | 4.2, 9.2 | MooseFS 3.9, 7.8 | a little behind |
| `tree`: unpack, find and remove | 2,130, 2,970 | MooseFS 1,737, 2,691 | lost |
| `mapped`: unaligned reads of mapped textures | 16, 96 | GlusterFS 16, 67 | lost at p99 |

The main job has also run without peers [with 3 ms round trips](../decisions/speed/warming-the-kernel.md) between separate machines (p50 about
260 ms, the slowest task 584, one run), [with every core busy](where-a-task-waits.md) (125 and 169 ms, one run), and [on 400 nodes](../../docs/scale.md).

## After a node dies

The target is no failed task on the survivors, and none longer than 4 s. It is met on eight nodes, in runs apart from the comparison
above and with no peer beside them. They ran on 14 cores of a machine whose others were busy, at the commit "Journal: warming the kernel's
cache, and a storm of readers". The victim led the shard of the output directory. No task failed and no answer was wrong.

| The 210 paced `shot` tasks in the minute after | p50 ms | p99 | longest |
|---|---|---|---|
| a kill | 80, 97 | 110, 164 | 125, 168 |
| `SIGSTOP` | 86, 100 | 146, 1,737 | 504, 2,214 |

We did not trace the last run. Two seconds is what it costs when the victim also leads the council, or has cached what must change.
[scale.md](../../docs/scale.md) has the same at 400 nodes.

These earlier runs show how it came to be so. They used `--scale 0.05` on an overloaded machine, where a task took 150 to 300 ms anyway, and the victim
led the shard of the output directory or of the manifest.

| The node was | Longest task before [this change](../decisions/failover/the-mount-that-died-with-the-leader.md), ms | With it |
|---|---|---|
| killed | 2,121; 1,886; 2,250 | 221; 261; 389 |
| stopped with `SIGSTOP` | 2,200; 1,824; 2,284 | 582; 623; 2,442 |

In the last run the victim led the council too. Earlier, on a quiet machine at `--scale 0.4`, killing a node that led neither shard cost
1,410 to 1,836 ms at `baseline`, and 157 to 169 ms with [quick elections](../decisions/failover/noticing-a-dead-leader.md) and
[calm reads](../decisions/failover/calm-reads-after-a-death.md). Changes to what the dead node had cached still wait up to 2.1 s;
[failures.md](../../docs/failures.md) has the measured waits for each kind of fault.
