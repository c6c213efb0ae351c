# 400 nodes again, and then 4,000

**Problem.** Every figure for 400 nodes was older than the bug fixes, and those added work that grows with the cluster: refreshes of open files, pushes of owners, and replicas that wait for each other
after a restart. The simulator counts their messages. But one machine cannot carry the load of 400 nodes, has one disk and no network, and gives only 128 of them a gate.

## The questions

These were written before any machine was started.

| | Question | Smallest cluster that answers it |
|---|---|---|
| 1 | What is `shot`'s p99 on eight nodes? Does an idle rebuild use 70% of the links? | 8 machines of five cores |
| 2 | At 400 nodes and 90 tasks a second, is it within 1.5 times that, and 0.4 of what the build before the second round of fixes has on the same machines? | 80 such machines, five nodes on each |
| 3 | Do 200,000 cold operations a second over 30 million files, and 20 GB/s of reads, run at once with no queue growing? | the same |
| 4 | Does a write to a scene that all nodes cache take under 100 ms, beside a busy directory and a new scene? Does a `close` take under 5 ms with 400 appenders? | the same |
| 5 | Does the checker pass under faults, and what do a stalled holder and a second death during a rebuild cost? Does an idle node take under 40 MB? | the same |
| 6 | After a blackout from which 1% of the nodes never return, does the tree come back whole, with no operator? | the same |
| 7 | With 2.5 million files on each shard, does a failover take under 4 s, does memory stay within its settings, and what does `fsck` need? | 5 machines, a node on each |
| 8 | With 3,600 more nodes that only mount, and one joining and one leaving each second, is `shot`'s p99 within twice that of the quiet 400, and a recall from all within 100 ms? | the 80, with 45 more nodes on each |

## The checker on a starved machine

The script put the checker's recorders on the machine that had joined last, whose host was taking 57% of the time that it wanted. No answer was wrong, but 57 of 750,130 calls on healthy nodes failed or took over 30 s.
[The verdict](../docs/results/scale-checks.txt) shows five. One is [K24](bug-k24-a-loss-in-a-file-that-nobody-mapped.md).

The other four were on the node that had been paused with 20,000 dirty files. Once resumed it saved a file within 4 s, and so counted as healthy. But reads of other files then waited for 126 s, and an append gave `ESTALE` after 28 s, as in
[X12](bug-x12-position-after-a-lapse.md). The reads ended just as the last of the 20,000 fenced files was closed, so they probably waited behind the refresh of those. That is not proven, and not mended.
