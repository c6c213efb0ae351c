# Overload and the main job, at 400 and 1,000 nodes

## The questions

They were written before any machine was started. One machine cannot answer them: it mounts about 50 nodes, and its leaders have quick cores and no round trips.

1. What is the council's leader doing while 1,000 nodes are founded? Nobody has profiled a seat.
2. Does `shot` still collapse at 1,000 nodes, now that [SURGE-3](../bugs/stalls/surge-3-a-busy-directory-after-a-new-term.md) is mended, and where does its time go?
3. At 400 nodes, what limits `render` flat out, the cold peak and one lock? Is farm-1's table clean?
4. After the changes, the same again, with both builds on the same machines.

The smallest cluster for these has five nodes on each machine of five cores: 200 machines, and then 80 of them.

After the first run we added one, for six machines: why does the frame take 47 ms, when its round trips come to 14? What do their bare links and disks take?

## The answers

1. It was mostly copying maps and shaking hands, and five seats led in turn. Founding now takes 11 to 14 s, with no error.
2. No: SURGE-3's fix had ended the collapse. The changes since have halved the median, but not the p99.
3. The frames' leader limits `render`, the cores limit the peak, and three round trips limit a lock. farm-1's rows are clean.
4. `shot`'s p99 at 400 nodes fell from 524 ms to 225, which is 4.3 times the limit. The aim is two.

No run had a wrong answer. [One new bug](../bugs/stalls/the-planner-unseated-every-council-leader.md) showed, and has been fixed.

| Target | 0.4.0, on other machines | Before | After | |
|---|---|---|---|---|
| 90% of a leader's best at 4 and 16 times its capacity | 12 to 58% | | [met in the simulator, and 60% with 1,600 real clients](../decisions/failover/leaders-that-outlast-overload.md) | partly |
| `render` at 1,000 tasks a second, on 1, 4 and 16 threads | 358, 185, 209 | 838, 828, 512 | 1,107, **966**, 1,351 | nearly |
| `shot` at 1,000 nodes: all 225 tasks a second | 76 | all | all | met |
| Its p99 within 1.5 times that of 400 nodes | | 1.4 | **2.5 and 4.8** | missed |
| Founding 1,000 nodes in 20 s, with no error | 83 s, and `EIO` | 27 s | 14 and 11 s, with enrolment | met |
| Restarting them | not tried | not tried | 5 s after a stop, and 10 after a kill | met |
| The peak, with no error | 721 `EIO` | not run | none | met, on a smaller tree |
| 200,000 cold operations and 20 GB a second | 85,000 and 21, on 800 cores | not run | **116,000 and 12,** on 400 | missed |
| `shot`'s p99 at twice its limit | 7 times | 10 times | **4.3 times** | missed |
| 2 bytes fetched for each one read, if the set does not fit | 9 | 7.4 | 1.6 | met |
| One lock passing 100 times a second | 17 | 19, on other machines | **98** | nearly |

## The limit

It is [counted as before](where-the-time-goes.md#the-runs): 15 ms for the task in a local directory, 11 round trips, and the frame's sending and syncing. That makes 48 ms for the median and 52 for the p99, with no tile missing.

On six such machines a bare round trip took 3.2 ms, fetching 64 KiB 4.3, sending 1 MiB to two others 7.6, and syncing it 2.7.
So a frame's create and `fsync` cannot take less than about 27 ms as they are designed, and they took 30. A tile that misses takes what the bare link does. Only the number of round trips can fall.

## The main job at 400 nodes

90 tasks a second, for 30 s after 70 s from cold. The set is 1.8 GB, which fits each node's memory.

| | Limit | Before | After |
|---|---|---|---|
| the median task, ms | 48 | 219 | **116** |
| p99 | 52 | 524 | **225** |
| the longest | | 991 | 377 |
| a machine's p99: half of them; 90%; the last | | 308; 402; 991 | 181; 249; 377 |
| GB fetched; GB that the kernels read | | 70; 6.0 | 10; 1.6 |
| the daemons' CPU for a task, ms | | 416 | 242 |
| the cores: idle; the daemons; other work, mostly tunnels and tasks; waiting for disks; taken by their hosts, % | | 77; 9; 11; 1.6; 1.7 | 89; 5; 4; 0.4; 0.8 |

The warm-up is left out, and it is not free: each node fetches the whole set then, sooner than before.

| Phase, ms | Before: median; p99 | After | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|---|---|
| 2,000 stats | 14; 65 | 13; 45 | 13 | 17 | 22 | 9; 0; 5 | 12; 1; 15 |
| the scene | 7; 23 | 6; 19 | 6 | 8 | 8 | 0; 0; 5 | 1; 0; 10 |
| 200 tiles | 124; 344 | **33**; 104 | 32 | 46 | 69 | 10; 0; 23 | 18; 4; **90** |
| 20 cold files | 4; 35 | 2; 24 | 2 | 4 | 6 | 1; 0; 3 | 2; 0; 8 |
| the frame | 34; 77 | **29**; 63 | 29 | 33 | 38 | 1; 0; 29 | 1; 0; **50** |
| its rename | 9; 26 | 8; 22 | 7 | 9 | 10 | 0; 0; 8 | 0; 0; 12 |
| the record | 15; 36 | 14; 26 | 13 | 15 | 19 | 0; 0; 13 | 0; 0; 26 |
| the unlink | 6; 22 | 5; 18 | 5 | 6 | 7 | 0; 0; 6 | 0; 0; 8 |

Nearly all the gain is in tiles, and so is [prefetch's](../decisions/speed/prefetch-by-the-size-of-the-set.md). A task still sleeps for four fifths of its time, and most of that is now its four writes.
Three of the five last machines lost 7 to 14 of their 150 CPU seconds to their hosts, where the median one lost 0.3. The other two lost none, and we do not know why they were slow.

**With four times the set,** which is too much to prefetch, after 25 s from cold:

| | Before | After |
|---|---|---|
| the median task; p99, ms | 639; 2,163 | 500; 1,172 |
| its tiles | 422; 1,630 | 393; 836 |
| the longest | 3,397 | **8,431** |
| GB fetched; GB that the kernels read | 146; 20 | 39; 24 |

The longest task was on one machine, whose median was ordinary. We did not trace it.

## The main job at 1,000 nodes

225 tasks a second, and otherwise the same. No task failed or was left undone.

| | Before | After, first run | Second run |
|---|---|---|---|
| the median task; p99, ms | 252; 717 | 156; **1,081** | 131; 573 |
| a machine's p99: half of them; 90%; the last | 405; 599; 3,582 | 842; 1,183; 1,504 | 249; 417; 2,704 |
| the cores: idle; the daemons; taken by their hosts, % | 71; 12; 2.2 | 87; 6; 1.1 | 86; 6; 1.4 |
| the busiest shard thread, % of a core | 41 | 48 | 39 |

| Phase of the second run, ms | Median | p99 | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|---|---|
| 2,000 stats | 14 | 68 | 14 | 18 | 154 | 9; 0; 6 | 22; 25; 96 |
| the scene | 7 | 36 | 7 | 9 | 65 | 0; 0; 7 | 1; 3; 51 |
| 200 tiles | 37 | 240 | 34 | 53 | 930 | 11; 1; 28 | 43; 69; **567** |
| 20 cold files | 3 | 34 | 3 | 6 | 45 | 1; 0; 4 | 4; 6; 33 |
| the frame | 34 | 169 | 33 | 39 | 159 | 1; 0; 34 | 2; 4; 162 |
| its rename | 8 | 64 | 8 | 9 | 36 | 0; 0; 8 | 1; 2; 36 |
| the record | 14 | 50 | 14 | 16 | 88 | 0; 0; 14 | 1; 3; 74 |
| the unlink | 6 | 44 | 6 | 6 | 20 | 0; 0; 6 | 1; 2; 24 |

**In the second run the last were last because of their hosts.** The four slowest machines lost 38 to 84 of their 150 CPU seconds, and the median one 0.6.

**In the first they waited for others, and its p99 is worse than before.** The slowest tasks spent 1 s in the frames' directory, and its logged waits all began within one second, in which a commit took 236 ms.
One shard thread waited 4.3 s for a core in that run, against at most 0.8 in the second. So the leader probably had a slow machine, but we have no profile of that second, and have not ruled our changes out.

## Crowds

Each of the 400 mounts makes one call at the same instant, with `scripts/farm-crowd`. No call failed, and each outcome was checked.

| Call | All done, s | On an earlier cluster, half-way through the changes |
|---|---|---|
| append to a file with an `x` bit (farm-1) | 0.4 | |
| append beside a local reader | **6.0** | 11.5 |
| rename its directory, which all have seen | 2.0 | 19.3, and two failed |
| remove it | 1.0 | 5.4 |
| move it to another parent | 0.2 | 19.2 |
| raise a counter under `flock`, for 5 s | 98 a second | 76 |

The earlier cluster had a machine that lost 70% of its CPU, and another that was cut off during the renames. So only the moves and the appends owe their gains to known changes. farm-1's rows with four threads, and with a lock on such a file, were not run again.

## The peak

The tree had 4 million files, not 30, so far more of its directories were cached. These 400 cores are half of what [the last peak](400-machines-on-quiet-hosts.md#the-peak) had.

| Offered | Done | Median; p99 | The cores |
|---|---|---|---|
| cold operations, flat out | 212,000 a second | 18; 194 ms | 81% busy |
| 200,000 a second, beside skewed reads | 116,000 | 8.5; 22 s, with queues growing | 83% busy |
| those reads, 10 GB a second | 12 GB, as they caught up | 35 ms; 19 s | |

An operation took 5.1 requests from the kernel, 1.3 to shards and 1.5 ms of CPU, of which 0.9 was the daemons'.
Before the changes, on other machines, a tree with as many directories as the studio's gave 110,000 a second, at 8.3 requests and 2.9 ms each. That profile was flat: no function of ours had 1%.

## Restarting all

After all 1,000 nodes had been killed, every mount read and wrote again within 10 s of its start, and none gave `EIO`. After a clean stop it took 5 s. The stop itself took up to 27 s.

Our first try started the nodes before 35 of them had finished stopping, so those stayed down. That showed [the planner's bug](../bugs/stalls/the-planner-unseated-every-council-leader.md).
With its fix, the council kept one leader through a restart, the balancing after it, and the killing of 35 nodes.

## The checker

It ran on five nodes of one machine, while all 400 ran `shot`. One of the five was killed, one wiped and one paused with 20,000 unsaved files, and two leaders died elsewhere.
Every promise was kept in 804,188 calls, and `shot` had no failed call in 11,649 tasks. The victims' files waited up to 10.5 s. Other files waited up to 4.1 s, which **misses** the target of 4.
Our time limit ended a first run before its verdict. The checker did not run beside the other figures here.

## What it costs eight mounts

Eight nodes on one quiet machine of 32 cores, with no delay, in three alternating runs of release builds. *After* is the commit "Record overload and the main job at 400 and 1,000 nodes". No call failed.
`shot` ran with `--fsync --rate 4 --warmup 10 --seconds 25`, and the others flat out with `--fsync --scale 0.3 --warmup 1 --seconds 4`.

| | Before | After |
|---|---|---|
| `shot`: median, ms | 75, 63, 69 | 61, 65, 62 |
| its p99 | 283, 97, 114 | 103, 117, 114 |
| `render`, a second | 289, 265, 250 | 262, 267, 269 |
| `append` | 2,007, 1,892, 1,916 | 2,661, 2,736, 2,674 |
| `locks` | 354, 339, 322 | 502, 521, 461 |
| its p99, ms | 111, 152, 118 | 107, 97, **410** |

So the main job shows neither a gain nor a loss there.

## What stands in the way

- **The p99 at 400 nodes.** A task's writes take 14 or more round trips, 56 ms, where the limit counts 11. Its reads take 54 ms where a local directory takes 13: about 750 requests from the kernel, and the files that the publisher has just changed.
  So even the median is over twice the limit. Less needs a commit that overlaps the stores' sync, and a kernel that need not ask at each `open`.
- **A set that does not fit** costs about 80 misses in a row, each at the bare link's speed. Only a program that asks for several tiles at once can gain.
- **The p99 at 1,000 nodes.** All frames go through one thread, which is 40% busy on these machines, so a pause of it delays everybody. And a starved machine holds half a percent of the tasks.
- **`render`** waits for the same thread, which runs for about two thirds of the time, at 0.5 to 0.6 ms a task, with a flat profile.
- **The peak** needs 1.5 to 3 ms of these cores for an operation. [A directory costs the kernel three requests](the-requests-of-a-cold-path.md) whenever its lifetime of 2 s has ended.
  By our arithmetic, renewing fewer directories would gain nothing at this rate, so we did not try it.
- **A lock** passes in three round trips and a sync, which is 10 ms here.

## The method

Virtual machines of five cores and 20 GiB, with five nodes on each, plain release builds, default settings and TLS. Their network is a tunnel that uses their own cores, and their processors differ.
They also page out idle page cache by themselves. The tasks ran as a user who owns nothing. Each figure is one run, on a new cluster of the same machines, unless it says otherwise.

*Before* is the commit "Give the keep-alive test's receiver a role of its own". *After* is "Keep a nearby store from making every other fetch seem late" for `shot` and `render` at 400 nodes,
"List what the latest fixes have left, and review their tests" for the first run at 1,000, and "Search a nearly even cluster for handovers once, not once for each node" for all else.
[The manual](../../docs/scale.md#the-method) has the commands. [The reports](../../docs/results/overload.jsonl) are 400 nodes before and after, the three runs at 1,000, and the peak.

Each change's own gain is in its entry: [overload](../decisions/failover/leaders-that-outlast-overload.md), [the council](../decisions/speed/seats-that-answer-for-the-leader.md), [prefetch](../decisions/speed/prefetch-by-the-size-of-the-set.md),
[one file](../decisions/speed/one-file-that-all-change.md), [names](../decisions/speed/news-of-names.md), and [a task's two leaders](../decisions/speed/a-render-tasks-two-leaders.md). At this size they were measured only together.

**What went wrong.** A request for 200 machines at once was refused, so the first look at 1,040 nodes had 13 on each of 80. Founding took 39 s there, and `shot` was short of cores.
A run half-way through the changes was still prefetching after 100 s, which showed that the throttle took a store on the same machine for the network's round trip.
