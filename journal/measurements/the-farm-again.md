# 400 nodes again, and then 4,000

**Problem.** Every figure for 400 nodes was older than the bug fixes, and those added work that grows with the cluster: refreshes of open files, pushes of owners, and replicas that wait for each other
after a restart. The simulator counts their messages. But one machine cannot carry the load of 400 nodes, has one disk and no network, and gives only 128 of them a gate.

## The questions

These were written before any machine was started.

| | Question | Smallest cluster that answers it |
|---|---|---|
| 1 | What is `shot`'s p99 on eight nodes? Does an idle rebuild use 70% of the links? | 8 machines of five cores |
| 2 | At 400 nodes and 90 tasks a second, is it within 1.5 times that, and 0.4 of what the build before the fixes has on the same machines? | 80 such machines, five nodes on each |
| 3 | Do 200,000 cold operations a second over 30 million files, and 20 GB/s of reads, run at once with no queue growing? | the same |
| 4 | Does a write to a scene that all nodes cache take under 100 ms, beside a busy directory and a new scene? Does a `close` take under 5 ms with 400 appenders? | the same |
| 5 | Does the checker pass under faults, and what do a stalled holder and a second death during a rebuild cost? Does an idle node take under 40 MB? | the same |
| 6 | After a blackout from which 1% of the nodes never return, does the tree come back whole, with no operator? | the same |
| 7 | With 2.5 million files on each shard, does a failover take under 4 s, does memory stay within its settings, and what does `fsck` need? | 5 machines, a node on each |
| 8 | With 3,600 more nodes that only mount, and one joining and one leaving each second, is `shot`'s p99 within twice that of the quiet 400, and a recall from all within 100 ms? | the 80, with 45 more nodes on each |

## The checker on a starved machine

The script put the checker's recorders on the machine that had joined last, whose host was taking 57% of the time that it wanted. No answer was wrong, but 57 of 750,130 calls on healthy nodes failed or took over 30 s.
[The verdict](../../docs/results/scale-checks.txt) shows five. One is [K24](../bugs/caches/k24-a-loss-in-a-file-that-nobody-mapped.md).

The other four were on the node that had been paused with 20,000 dirty files. Once resumed it saved a file within 4 s, and so counted as healthy. But reads of other files then waited for 126 s, and an append gave `ESTALE` after 28 s, as in
[X12](../bugs/caches/x12-position-after-a-lapse.md). The reads ended just as the last of the 20,000 fenced files was closed, so they probably waited behind the refresh of those. That is not proven, and not mended.

We ran it again after K24's fix, on one of the machines that had lost least to its host, and it passed. That says nothing of the wait, which stays a known issue.

## The answers

[Another entry](0-3-0-at-400-nodes.md) has them. Question 6 is a yes, 5 and 7 are in part, and the others are not.

**Our wrong guess was that prefetch spoils `shot`'s p99.** It moved 533 GB in two minutes, where the old build moved 94. But with it off the median task took 692 ms, not 424, and the p99 rose too.
That run fetched just what the old build does, for a fifth more CPU, and its median was 37 and 54% longer than that build's two. So a cold task has probably become slower, and prefetch hides it. It is one run, and had the most starved machine.

**An idle node** had 21 MB of its own. The rest is the program, which has grown from 21 to 31 MB and is locked in memory. Link-time optimisation was not tried.

**Filling five nodes flat out**, at 6,800 to 10,600 files a second, made mounts miss a recall nine times in 28 minutes, with no fault. Each lost only its read tokens. We did not find what had held them up.

**With 4,000 mounts under `shot`** the council's logs had at least 68 warnings of a silent node, and its leader once handed over because its commits were slow. No call failed.

**What went wrong in the running.** The starved trial outlasted its load by four minutes, and the other machines went on to the next benchmark without it. So in the run of cold operations alone, one machine of 80 had a tenth of the rate.
`scripts/farm check` now waits for the trial. The runs took 588 core-hours, of which about 170 went while the machines waited for our next command.

## Before the fixes

These ran on machines of the same kind, on other days. The builds were:

- **A**, "Never let a seek use a size that could not be confirmed".
- **B**, "Leave skew alone until it is half a percent of a disk".
- **C**, "Record rebuilds at three sizes", with "Ask the kernel to let go of idle files beyond a limit".
- **D**, "Call back only the follower that has lost touch".
- **E**, "Journal: say more exactly what was repeated".

| At 400 nodes, on D unless it says otherwise | |
|---|---|
| `shot` for five minutes: median, p99 | 311 and 709 ms; on eight nodes, 226 to 261 and 705 to 889 |
| The same for 45 s on 200 machines of one core (C) | 303 and 573 ms |
| Cold operations a second | 342,000 on 4 million files, and 199,300 on 18 million |
| Skewed reads (A); cold reads | 20.9 and 22 GB/s, where plain sockets carried 22.7 |
| The slowest write to a scene that all cache | 36 ms, or 281 beside a busy directory and a new scene; plain sockets took 32 for such a round |
| Files a second in that directory | 5,600 alone, and 3,300 beside the scenes |
| The most that one node sent of a new scene, on 25 machines | 3.8 and 4.6 times its size |
| A stalled holder: its files, and others | 9.9 and 2.1 s |
| `shot`'s p99 after each of three deaths | 1,262, 1,073 and 975 ms |
| An idle node, with all on one machine (E) | 27 MiB, and 0.7% of a core |
| 1,040 storage nodes (B) | 493,000 calls of the checker with no breach; the council's leader took 0.47 of a core |

`scripts/plot-scale` draws [their growth with the cluster](../../docs/results/scale-growth.svg) and [the three deaths](../../docs/results/scale-deaths.svg).
