# 400 machines on quiet hosts: the main job, the storm and the peak

## The questions

[The last run](where-the-time-goes.md) left two. Is the time in tiles spent on misses, on small packets, or waiting while the publisher rewrites a texture? Sixty-four machines could tell that.
Have [short leases](../decisions/speed/short-leases.md) ended the stall, which no smaller cluster has shown, and what does [more prefetch](../decisions/speed/right-guesses-earn-prefetch.md) cost? That takes 400, as does the studio's peak with 30 million files.

*Before* is the commit "Keep fsx from asking to allocate no bytes", the same code as that run's *after* but for a few fixes. *After* is "Say how the release is built", as a plain release build. Each figure is one run, by a user who owns nothing, and none had a wrong answer.

## Sixty-four machines

*Before* had a median of 375 ms and a p99 of 1,081, with no stall. Tiles were 264 ms of it: about 62 misses of 4 ms, one after another.
Our guess of small packets was wrong. The count of TCP segments includes those of the machines' tunnels, and the nodes' own packets were of 60,000 bytes.

## The main job

| ms | Limit | Before | After |
|---|---|---|---|
| the median task | 48 | 330 | **179** |
| p99 | 52 | 672 | **365** |
| the longest | | 1,285 | 928 |
| the publisher's median round | | 251 | 149 |
| GB fetched; GB that the kernels read | | 98; 24 | **431**; 8 |
| the daemons' CPU, s | | 1,928 | **3,909** |

The limit is [counted as before](where-the-time-goes.md#the-runs). The two ran on the same machines, *after* first, each as a new cluster.

**These hosts took 0.2% of the CPU, and the last run's took 12%.** The code that had a p99 of 10,289 ms there has 672 here. So the gain to claim is 1.8 times, and **this run cannot show that the stall is gone**: *before* did not stall either.
The gain in tiles is bought with 4.4 times the traffic and twice the CPU during a job's first minutes, while each mount fetches most of the set.

| Phase, ms | Before: median; p99 | After | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|---|---|
| 2,000 stats | 18; 143 | 15; 55 | 15 | 18 | 52 | 9; 1; 6 | 18; 7; 21 |
| the scene | 7; 26 | 7; 26 | 7 | 9 | 12 | 0; 0; 6 | 1; 0; 11 |
| 200 tiles | 229; 410 | **87**; 216 | 83 | 107 | 234 | 14; 2; **69** | 30; 13; **186** |
| 20 cold files | 4; 58 | 3; 58 | 3 | 4 | 9 | 1; 0; 4 | 2; 2; 20 |
| the frame | 30; 146 | 35; 80 | 35 | 39 | 48 | 0; 0; 35 | 1; 1; 79 |
| its rename | 7; 71 | 8; 18 | 8 | 9 | 12 | 0; 0; 8 | 0; 1; 23 |
| the record | 17; 43 | 12; 25 | 12 | 15 | 22 | 0; 0; 12 | 0; 0; 21 |
| the unlink | 5; 32 | 5; 16 | 5 | 6 | 8 | 0; 0; 5 | 0; 1; 18 |

The cores were 76% idle, and 8% went to the daemons, 15% to the tunnels, the kernels' networking and the tasks, and 0.5% to waiting for disks.
A task still sleeps for four fifths of its time. Half of that is about 22 tiles that miss, and a quarter is the frame.
The three slowest machines lost almost nothing to their hosts, but used twice the median's CPU, so they probably have slower processors.

Eight other machines ran *after* with a median of 205 ms and a p99 of 1,393, but their hosts took 13%, and 39% from the slowest. So there is no fair ratio of 400 to eight.

On one quiet machine of 32 cores (Linux 7.3), eight mounts gained nothing, and the daemons' CPU rose by 6%. These are three runs in turn of `shot --fsync --rate 4 --warmup 25 --seconds 25`, with a build from shortly after *after*.

| ms | Median | p99 | The daemons' CPU a task |
|---|---|---|---|
| before | 57, 56, 59 | 82, 93, 89 | 167, 168, 175 |
| after | 57, 60, 59 | 83, 85, 87 | 177, 179, 179 |

## The storm

`storm` and `hotdir` ran together.

| | Target | Measured |
|---|---|---|
| A write to a scene that all cache | p99 100 ms | median 40; the slowest of 21 took 127 |
| Creates a second by 400 mounts, in a directory of 50,000 | 9,000 | **923** |
| A listing of it | 1 s | median 1.2, and the slowest 11.8 |

Nearly every long wait was for the directory's leader. Its thread ran for 4.7 s of the 15 and waited 4.5 for a core, and the shards had five requests for each create. We have no profile of it.

## The peak

Writing 30 million small files took 279 s.

| Offered | Done | Median; p99 | The cores |
|---|---|---|---|
| 200,000 cold operations a second, for 10 s | 127,000 | 3.6; 10.6 s, with queues growing | 53% busy |
| The same for 40 s, beside skewed reads | **85,000**, and 721 gave `EIO` | 23; 48 s | 56% busy |
| Those reads, 57,000 files a second | 57,600, or 21 GB/s, four fifths from caches | 4 ms; 12 s | |

**One slow leader held the farm up.** The longest waits of the first row, 13 s, were commits at one shard, and 718 calls of the second gave up on that shard after 15 s. Its mean share is 50 commits a second.
A mount has 16 threads, and each stays until its call ends, so in time most of them wait at the slowest leader. Nothing moved that shard to a quicker node, and no node was marked slow. We do not know whether its disk or its processor was the cause.
Three more nodes were awaited nearly as often, one of them for recalls.
[That reading proved wrong](../decisions/failover/slow-start-at-a-new-leader.md): the shard had three leaders in turn, and the mounts seem to have swamped each.

**And an operation costs too much.** It took 12 requests from the kernel and 2.3 to shards, against 4.8 and 1.2 with a million files on 64 machines, since most directories are cold too. That is 1.5 ms of the daemons' CPU, and as much again outside them.
So 200,000 a second would take four fifths of these cores, with no reads.

In order, what is left: move a shard whose commits queue; fewer requests for a cold path; the busy directory's leader; prefetch's traffic.

## A rebuild

On those eight machines, 4 GB in 24 trios were copied in 16.3 s, or 248 MB/s. The busiest of seven targets took 39 MB/s. The bare links and disks were not measured beside it.

## The method

Virtual machines of two cores with one node on each, default settings and TLS, and round trips of 2 ms or more through tunnels that use their own cores. Their processors differ.

    farm="scripts/farm DIR"
    $farm bench shot --fsync --rate 90 --threads 2 --warmup 40 --seconds 60
    $farm bench --lane 2 storm --threads 1 --warmup 5 --seconds 20 & $farm bench hotdir --threads 1 --warmup 2 --seconds 15
    $farm bench cold --dir tree --scale 30 --threads 16 --seed 2 --rate 200000 --warmup 10 --seconds 10
    $farm bench --lane 1 skewed --rate 57000 --warmup 20 --seconds 40 &
    $farm bench cold --dir tree --scale 30 --threads 16 --seed 3 --rate 200000 --warmup 25 --seconds 40

[The reports](../../docs/results/separate-machines.jsonl) are *before* and *after* at 400, then 64, then eight. The checker did not run beside them.
