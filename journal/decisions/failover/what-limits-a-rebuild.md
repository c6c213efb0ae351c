# What limits a rebuild

**Problem.** An idle rebuild on eight machines got 547 MB/s where sockets carried 3,000. Under load a target was sure of 32 MiB/s, at which 4 TB among 400 nodes takes 50 minutes. And garbage was copied.

## Where the time went

The 547 was bytes over the time of `baton drain`, of which about 3.7 s is fixed. `scripts/farm` now times the copying alone, with files of 1 KiB to 256 MiB, and with the sources' chunks out of memory.
`scripts/rebuild-time` runs that in network namespaces with limited links. We read each link's counters once a second, on eight nodes with links of 12 MB/s. Three things lose the rest:

1. **Targets were given equal numbers of trios, whatever their sizes.** The busiest had 1.2 to 1.55 times the mean. For the last third of a run, half the links were idle.
2. **Sources were drawn at random.** The busiest source came to hold a target's whole window, while its other source had nothing to send.
3. **While all are copying, the links are about 78% full.** Each node is both a source and a target of several connections. We did not find out whether acknowledgements that queue behind data, or BBR's sharing, causes that.

## What was changed

| Change | By itself |
|---|---|
| Largest trio first, to the target with fewest bytes to copy | busiest over mean, in real runs: 1.19 to 1.55 before, 1.13 to 1.45 after. In the planner's model, 1.08 to 1.21, where the first case had 1.54 |
| Ask the source that owes fewest bytes | simulated sources of 2 and 18 MiB/s, 100 MiB: under 8 s, against 24.8 |
| Lanes of their own for repairs | in the simulator, a writer's chunk beside last copies at full speed takes under 1.25 times its time alone, against up to 2.7 |
| Sources read past the page cache | not timed apart. It is there because a source would pass 50 GB through a renderer's memory |
| A least rate that follows the size of the trios | a simulated trio on busy disks: under 1.6 s, against 3.0. The real runs' trios are too small to raise it |
| Ask the shard before copying what may be garbage | in the simulator, none of 15 such chunks is copied |

| All together, idle, MB/s | Before | After | The links carry |
|---|---|---|---|
| Links of 12 MB/s, busy machine | 38, 42, 51 | 50, 52 | 80 |
| Links of 25 | 79 | 98 | 167 |
| Links of 100, quiet machine, alternating | 362, 389, 379 | 425, 322, 516 | 670 |

On the quiet machine the medians differ by 12%, and the ranges overlap. **The target of 70% is missed in two runs of three.** The worst had its busiest target at 1.45 times the mean.
With 24 trios for seven targets, each of which is barred from the trios that it is in, whole trios cannot be shared much better. Among hundreds of nodes each target has one trio and is seldom a source,
so causes 1 and 3 go, and the largest trio sets the time. No real disk was the limit in any of these runs.

Under `shot`, the p99 rose 1.28 and 1.48 times; the remaining run had a stall before the rebuild. The median rose 1.7 to 2.5 times, since 32 MiB/s is a third of those links. That was not timed on the old build.

## The least rate

A target does not know its trio's size, but nodes fill evenly, so it takes the mean of its own trios. Nine minutes for that leaves room for the minute's wait and a trio that is half as large again.
A small cluster cannot afford the same rate, since every task meets every store. So the targets together get at most 32 MiB/s for each store: 320 each among 400, and 32 among eight.

## Garbage

A store remembers 65,536 deletions until it restarts. A node that is off for a night misses more, and its fellows fetched them back from it.
[Asking the shard](../../bugs/storage/c6-last-copies-after-a-write-off.md) had been rejected, because the question condemns a chunk whose commit is on its way. Since [stores-6](../../bugs/storage/stores-6-a-drain-condemns-a-waiting-append.md) that costs only a second upload.
So a complete holder now asks about every chunk that it is offered and lacks. A new member asks about those of 30 s to 10 minutes, which the source's sweep may not have reached. Either waits 3 s at most, and last copies do not wait.

We first designed ways to know a chunk's age across a restart, and a question that condemns nothing. Neither was needed.

## A full node's count of chunks

4 TB is about 1.2 million chunks, or 30,000 in a trio. In the simulator such a trio takes one request for each chunk, under 20 lists, and 1.5 s when the chunks are tiny. A target holds one page of a list at a time.
One real store with 1.2 million chunks (`one_store DIR 1200000`, on a disk in memory) took 143 MB after storing them, and 122 MB after a start of 1.3 s.
