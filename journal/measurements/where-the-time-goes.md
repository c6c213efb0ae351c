# Where the main job's time goes at 400 machines

## The question

On one machine a task's wait is mostly requests from the kernel to its own daemon. With 400 machines it also has a real network, 400 holders of each popular file, and the slowest of 400 hosts.
Which phases grow between 8 machines and 400, and are the slowest tasks slow because of their machine, their work, or other nodes? One machine cannot tell, since all its nodes share cores and a disk.

## The runs

Paced `shot` from cold, at 0.225 tasks a second on each machine, for 60 s after 40 s of warm-up. Each column is one run, and none had a wrong answer or a failed call.
*Before* is the commit "Report where a task's time goes, phase by phase". *After* is "Record the result of pynfs", which [caches that there is no access control list](../decisions/speed/a-tree-with-no-access-control-lists.md) and [earns its prefetch](../decisions/speed/prefetch-earns-its-bytes.md).
*Another user* owns none of the files, and is the main job.

| ms | Limit | 8, before, owner | 8, after, another user | 400, before, owner | 400, before, another user | 400, after, another user |
|---|---|---|---|---|---|---|
| the median task | 48 | 165 | 117 | 856 | 5,341 | **1,442** |
| p99 | 52 | 440 | 375 | 3,768 | 36,438 | **10,289** |
| the longest | | 494 | 416 | 15,652 | 58,306 | 18,343 |
| tasks of about 5,500 that never started | | | | 0 | 175 | 33 |
| GB fetched; GB that the kernels read | | | | 427; 18 | | 144; 22 |
| the daemons' CPU, s | | | | 4,798 | | 3,256 |

**The limit** is the task in a local directory of such a machine (15.0 ms, p99 18.5), and 33 ms that the promises add. Five commits take two round trips each, and the frame's data one: 11 at 2.5 ms.
Sending the frame twice takes about 2.5 ms, and six syncs 3. It takes every read to be cached or prefetched in time. The main job's median is 30 times that, and its p99 200 times.

## The main job at 400, after

A paced job has no common end, so the three columns by machine give each machine's median for the phase: half of the machines were within the first, nine tenths within the second.

| Phase, ms | Local | At 8 | Median | p99 | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|---|---|---|---|
| queued | 0.2 | 0.2 | 0.2 | 832 | 0.2 | 0.3 | 6 | 0; 0; 15 | 0; 0; 1,293 |
| 2,000 stats | 6.4 | 16 | 138 | 6,455 | 118 | 262 | 602 | 15; 6; 298 | 90; 134; **6,138** |
| the scene | 0.2 | 7 | 12 | 116 | 10 | 21 | 60 | 1; 0; 18 | 1; 1; 31 |
| 200 tiles | 5.5 | 38 | **606** | 5,833 | 553 | 1,032 | 2,638 | 32; 20; **757** | 60; 129; 2,805 |
| 20 cold files | 0.4 | 3 | 5 | 122 | 5 | 8 | 45 | 2; 1; 8 | 4; 6; 27 |
| the frame | 1.8 | 28 | 77 | 1,028 | 74 | 101 | 175 | 1; 1; 110 | 1; 6; 470 |
| its rename | 0.1 | 9 | 18 | 746 | 16 | 25 | 46 | 0; 0; 33 | 1; 4; 181 |
| the record | 0.3 | 9 | **197** | 1,229 | 180 | 248 | 379 | 0; 1; 299 | 1; 6; 598 |
| the unlink | | | 14 | 782 | 14 | 18 | 34 | 0; 0; 28 | 1; 3; 52 |

| The 800 cores' time | Share |
|---|---|
| idle | 69% |
| taken by their hosts | 12% |
| sending: the machines' tunnels and the kernel's networking, by subtraction | 11% |
| the daemons | 7% |
| waiting for a disk | 2% |
| the tasks | under 1% |

**The machines mostly waited.** Up to the 90%, a task's thread slept for 95% of its time, in one request after another.

- **Tiles are half of it.** A node that is in its 10th to 22nd task has seen little of the set, and a miss is a round trip or more with nothing beside it. Bounding prefetch cut the traffic to a third, and the median's tiles rose from 465 ms to 606.
  With at most 200 misses in a task, each takes at least 3 ms, and probably about 6.
- **The record got worse,** from 61 ms to 197, though on 8 machines it fell from 18 to 9. The rename and the unlink rose by two thirds in the same run, so a slower leader may be a part of it. The loans of the log's token were [one of three causes](../decisions/speed/overtaken-appends.md#when-records-overlap).
- **The frame** takes 28 ms at 8 machines, where its five round trips take 10. At 400 it also meets new connections: 13 a minute on each machine.

## Why the last were last

- **One stall of the whole farm.** Tasks that were due from the 46th to the 57th second had medians of up to 8.3 s, against about 1 s before. They slept in `stat`, and the kernels made 9.0 million requests where the owner's had made 5.0.
  A round of the publisher took 14.7 s, and three long waits were logged. So a change to a popular directory probably waited for a starved holder, and everybody waited for that change. It was not traced, and the run before had no such stall. No node was marked slow at the end. [That guess was wrong in part](../decisions/speed/short-leases.md#the-cause): nobody queued, but every `stat` of one file went to its leader.
- **Slower machines.** The five with the worst p99 lost 24 to 69 of their 120 CPU seconds to their hosts, and the median machine 11. In the run before, they lost 42 to 69. They had no more work than the others.

So in order, what is left at this size is: the stall; misses that are not overlapped; the record. Less CPU would gain little.

## The method

400 virtual machines of two cores (AMD EPYC, Linux 7.3, a few 6.18), with one node on each, default settings and TLS. They ran without `--survive-crashes`, so *after* had [lasting absences](../decisions/speed/lasting-absences.md#how-they-came-back), which the packaged service then lacked. Their network is a tunnel that uses their own cores. A round trip took 2.5 ms from the median machine, 5.0 at the 90% and 13 at worst.
Beyond 256 machines that network also delays the first packet to a peer after half a minute's silence, which counts against every column at 400. The three runs at 400 shared their machines: *after* came first, and then a new cluster for *before*.

    scripts/farm DIR up --baton ./baton --first FIRST --host $(hostname) --machines 400 --token $TOKEN
    scripts/farm DIR bench shot --fsync --rate 90 --threads 2 --warmup 40 --seconds 60 --user 65534

[The reports](../../docs/results/phases.jsonl) are in the columns' order.

**What went wrong.** An earlier run of *before* at 400 was lost, since we released its machines before checking that the report had been copied. So this table came after that day's work on speed, and only the run at 8 guided it.
The first rehearsal showed that `baton init` made the mount point's parent private, and that `scripts/farm` did the same, so no earlier farm could have run as another user.

[A later run](400-machines-on-quiet-hosts.md) shows that much of this was the hosts.
