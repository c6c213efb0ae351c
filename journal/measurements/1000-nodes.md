# 1,000 nodes on 500 machines: the main job collapses

## The questions

The first five were written before any machine was started. [The largest run so far](400-machines-on-quiet-hosts.md) had 400 machines. The simulator has had 4,000 mounts, but it has ten storage nodes and counts no CPU.

1. Does a cluster of 1,000 storage nodes form, each on its own machine, and how fast?
2. What does it cost when idle?
3. At 0.225 tasks a second on each machine, is `shot`'s p99 within 1.5 times that of 400 machines of the same kind? Where does its time go?
   Our guess is that the leader of the frames' directory gives out first: it must make 675 changes a second on one core, and on two it has managed 923 creates.
4. What do the others lose when two machines die together under that load? Promise 5 allows 30 s for their files.
5. Is `fsck` clean afterwards?

Only 1,000 machines can answer these, and one core each is the least. Four hundred of them then run `shot` alone, for the ratio, and eight rehearse it all first.

**We were refused more than 500 machines.** So the questions go to 1,000 nodes on 500 machines of two cores, with 400 nodes on 200 of them for the ratio. Before that, the 500 run `shot` with one node on each.

After that run, and before a second, we added one: does [starting slowly at a new leader](../decisions/failover/slow-start-at-a-new-leader.md), which has not run on separate machines, end the collapse that the first showed?

## The answers

1. It forms, but in 83 and 88 s, where 500 nodes take 11. Meanwhile most mounts give `EIO`.
2. An idle node takes 1.3% of a core and 74 MB. The busiest takes a quarter of a core, and the largest 711 MB.
3. **No. It does a third of the tasks, and the queue grows without end.** So we left out the run of 400 nodes, since there is no ratio to take.
4. At 60 tasks a second, no call failed, and no request waited over 4.9 s for the dead nodes' files. We did not try it at the full rate, which fails with no death.
5. Yes.
6. Starting slowly does not end the collapse.

No run had a wrong answer. **1,000 separate machines have still not been run.**

## The main job

Each column is one run from cold, on a new cluster. The first two shared their machines, and ran the commit "Describe 0.4.0 in the manual and the changelog".
The third had other machines, and "Keep a farm's mounts from swamping a shard's new leader".

| | Limit | 500 nodes | 1,000 nodes | 1,000, starting slowly |
|---|---|---|---|---|
| tasks a second: offered; done | | 112.5; 113.6 | 225; **80** | 225; **76** |
| tasks that never started | | 0 | 14,166 of 20,980 | 14,608 of 21,199 |
| the median task, ms | 51 | 397 | over 42,000 | over 40,000 |
| p99 | 54 | 3,097 | over 82,000 | over 86,000 |
| the publisher's median round | | 827 | 999 | 1,016 |
| calls that failed | | 0 | 0 | 13 |
| GB fetched; GB that the kernels read | | 539; 13 | 328; 31 | 319; 25 |

A task that never started counts only until the run's end, so those times would grow with a longer run.
All 13 failures were `stat`s on one machine. Its host took a third of its time, and its tunnels to many peers had fallen silent.

**The limit** is [counted as before](where-the-time-goes.md#the-runs): 15 ms for the task in a local directory (18 at the p99), 11 round trips of 2.8 ms, and 5.5 ms for sending and syncing the frame.
At 500 nodes the median is 8 times that, and the p99 57 times. For the rate, the limit is the one thread that leads the frames' directory. At 500 nodes the busiest shard thread ran for 2.0 ms a task, so 225 a second should take 45% of a core.

| The 1,000 cores' time | 500 nodes | 1,000 nodes | 1,000, starting slowly |
|---|---|---|---|
| waiting: idle | 61% | 58% | 51% |
| taken by their hosts | 12% | 11% | 14% |
| the same for the median machine; at the 90%; the worst | 8; 29; 63% | 7; 27; 57% | 9; 33; 59% |
| computing: the daemons | 10% | 13% | 15% |
| sending: the machines' tunnels | 7% | 6% | 7% |
| the tasks, and the rest of the kernels' networking, by subtraction | 10% | 10% | 11% |
| waiting for a disk | 1% | 2% | 2% |

A paced job has no common end, so the three columns by machine give each machine's median for the phase.

### 500 nodes, one on each machine

| Phase, ms | Median | p99 | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|---|---|
| queued | 0.2 | 11 | 0.2 | 0.4 | 8 | 0; 0; 0 | 0; 0; 1,240 |
| 2,000 stats | 25 | 315 | 24 | 53 | 389 | 11; 3; 27 | 31; 49; 318 |
| the scene | 11 | 96 | 10 | 19 | 77 | 1; 0; 13 | 1; 2; 73 |
| 200 tiles | **205** | 2,376 | 182 | 496 | 3,179 | 18; 6; **196** | 93; 217; **2,883** |
| 20 cold files | 3 | 71 | 3 | 6 | 35 | 1; 1; 4 | 5; 10; 63 |
| the frame | 55 | 338 | 52 | 75 | 195 | 1; 0; 64 | 1; 4; 195 |
| its rename | 11 | 75 | 10 | 14 | 45 | 0; 0; 12 | 1; 3; 40 |
| the record | 35 | 204 | 33 | 49 | 97 | 0; 0; 42 | 0; 4; 101 |
| the unlink | 8 | 57 | 8 | 11 | 24 | 0; 0; 10 | 1; 2; 22 |

Up to the 90%, a task slept for nine tenths of its time, and over half of that in tiles. The median fell from about 600 ms to 230 during the minute, as prefetch filled the caches.

**The last were last because of their hosts.** The five slowest machines lost 52 to 75 of their 120 CPU seconds, and the median one 9. They fetched 178 to 595 MB where the median fetched 1,132, so they also missed more.
There was no stall of the whole farm. [The last run on hosts that took 12%](where-the-time-goes.md) had one, and a median of 1,442 ms and a p99 of 10,289 with 400 machines. That suggests that short leases have ended it, but these are single runs on different days.

### 1,000 nodes, two on each machine

This is the run that starts slowly, as the release does. The phases are of the tasks that ended.

| Phase, ms | Median | p99 | Half of the machines | 90% | The last | Quickest 90% of tasks: running; runnable; asleep | Slowest 1% | The other run's median |
|---|---|---|---|---|---|---|---|---|
| queued | 30,671 | 70,779 | 30,540 | 35,389 | 45,351 | 0; 0; 28,113 | 0; 0; 61,998 | 40,632 |
| 2,000 stats | 1,253 | 19,792 | 1,229 | 3,621 | 25,297 | 45; 62; 3,781 | 55; 155; 4,045 | 381 |
| the scene | 31 | 1,622 | 29 | 71 | 774 | 1; 1; 137 | 1; 3; 286 | 28 |
| 200 tiles | 2,638 | 16,318 | 2,458 | 7,438 | 15,467 | 53; 75; 3,918 | 87; 243; 4,472 | 1,343 |
| 20 cold files | 12 | 766 | 11 | 31 | 375 | 3; 4; 70 | 3; 7; 75 | 12 |
| the frame | **5,997** | 15,008 | 5,964 | 7,242 | 9,962 | 2; 3; **6,345** | 2; 7; 9,068 | 7,111 |
| its rename | **6,128** | 13,042 | 6,095 | 6,717 | 10,093 | 1; 2; **6,203** | 1; 6; 6,428 | 7,373 |
| the record | 659 | 8,225 | 655 | 766 | 1,491 | 0; 1; 1,383 | 1; 4; 1,805 | 725 |
| the unlink | **5,210** | 12,517 | 5,046 | 6,357 | 7,766 | 0; 1; **5,159** | 1; 2; 5,012 | 6,226 |

Stats and tiles were slower when starting slowly. We cannot tell whether it or the hosts did that.

**Everybody waited for one directory, so there is hardly a tail:** the median machine's p99 was 83 s and the worst's 100. The three changes in the frames' directory took 5 to 7 s each.

**Our guess had the right place and the wrong cause.** The leader did not level off at what a core can do: it made about 240 changes a second, fewer than the 340 that it makes with ease for 500 nodes.
The mounts' slow waits name all five of the shard's replicas in turn, with a different one at the top in most periods of 5 s. Each one's thread used up to 50 to 80% of a core in such a period, and next to nothing between its turns.
So this looks like [the herd at a new leader](../decisions/failover/slow-start-at-a-new-leader.md#the-cause), made of changes, which starting slowly does not limit. Shards do not log their terms, so we do not know what ended the first.
In each run one replica declined to lead because "many mounts cannot reach this node's shards". After the first, `status` had no advice.

Profiles of those threads are flat. The largest entries of ours are `TokenTable::kept_through` and searches of maps. `telltale_names` calls it for every telltale mark in the directory, so a request may cost more the more changes are outstanding. That is from reading, and was not measured.

## Founding

| | 500 nodes | 1,000 nodes | 1,000, starting slowly |
|---|---|---|---|
| all enrolled, s | 2.8 | 5.0 | 4.4 |
| all ready and mounted | 11 | 88 | 83 |
| times that the council got a leader | 2 | 29 | 28 |
| mounts that gave `EIO` because the root was out of reach | 0 | 857 | 853 |

The cluster was founded within 11 s. Then the council changed its leader about every 2 s for a minute, and called some 50 live nodes silent. Each seat had about 3,000 descriptors open, and those that we sampled 300 to 690 MB.
A seat's council thread averaged a fifth of a core, which is a whole one for whichever led. Probably [the calls of all nodes swamp each new leader](../bugs/stalls/the-council-of-1000-nodes.md), as at a shard. It settled unaided both times. A restart of a whole cluster of this size was not tried.

## Two deaths

The nodes that led the frames' directory and the council were stopped together under `shot`, at 60 tasks a second, and killed 15 s later. Each machine's other node ran on. This was the first cluster of 1,000, after its collapse.

| Tasks due in | Median, ms | p99 | Longest | Failed |
|---|---|---|---|---|
| all 80 s | 1,245 | 6,717 | 29,101 | 0 of 4,902 |
| the minute after the deaths | 1,221 | 5,898 | 29,101 | 0 of 3,594 |

Requests in that directory waited up to 4.9 s, and a recall from a dead node 3.2 s. The median of each second's tasks rose from 1.0 s to 6.3, and was back after 6 s. So promise 5 held.
The longest task came 37 s or more after the deaths, on a machine that waited about 5 s at each of several live leaders. Its host took a quarter of its time.
Even at this rate the median is three times that of 500 nodes, and 799 ms of it is tiles: each mount had run only two to seven tasks.

The two were then started again. `baton fsck` read all 7.6 GiB, compared the replicas of 1,000 shards, and found all well in 102 s.
**But the council's term rose from 37 to 85 in that time,** with no load but `fsck` and a rebuild. `fsck` ran on the machine of one seat, whose log alone we have for those seconds. [The likely cause](../bugs/stalls/the-council-of-1000-nodes.md) is the moves that followed their return.

## What is left, in order

1. A leader must outlast overload: serve its peers and timers ahead of mounts, and drop requests that nobody awaits. That is likely to be the cure for the council too.
2. The cost of a change in a directory where many are outstanding.
3. Cold tiles on starved machines, which decide the p99 at 500.

## The method

Virtual machines of two cores and 8 GiB (AMD EPYC; Linux 7.3, and 6.18 on 3%), plain release builds, default settings and TLS. The tasks ran as a user who owns nothing.
A round trip took 2.8 ms from the median machine, 4.4 at the 90% and 8 at worst. The first packet to a peer took 27 ms, and does again after half a minute's silence, since the network is a tunnel that uses the machines' own cores.
So a node among 1,000 had half the cores that one among 500 had. The local task was timed on five machines of one core, whose medians were 14.5 to 23 ms.

    farm="scripts/farm DIR" shot="--fsync --threads 2 --warmup 40"
    $farm up --baton ./baton --first FIRST --host $(hostname) --machines 500 --nodes-each 2 --token $TOKEN
    $farm bench append --threads 1 --rate 0.001 --warmup 10 --seconds 20      # no task is due, so this is the idle cost
    $farm bench shot $shot --rate 225 --seconds 60
    $farm two-deaths $shot --rate 60 && $farm start
    baton fsck --wait 60

[The reports](../../docs/results/1000-nodes.jsonl) are 500 nodes, idle, 1,000 nodes, the deaths, and starting slowly. Each machine also read its threads' CPU time from `/proc` every 5 s. The checker did not run beside them.

**What went wrong.** The rehearsal showed that every task failed in the drills with deaths: `scripts/farm` made the frames' directory for root alone, and tasks now run as another user. That is mended.
On the first 500 machines the reading of threads failed on 241, so the tunnels' share there is that of the others. The runs took 471 core-hours, of which 172 went on starting machines.
