# Fetching in a program's pauses, paid for by its waits

**Problem.** About 80 of a `shot` task's 200 tiles are in no cache on its node, and it reads them one after another. That is
[a third of the task](../../measurements/where-a-task-waits.md) on loopback, and most of it with 3 ms round trips. The tiles are random, so no
read-ahead can guess the next. We had [turned down](hedging-and-caches.md) fetching the rest of a texture, since it moved three
times the bytes on the thread that the caller is waiting for. The mistake was to think of doing it *during* the task. A mount is
idle nineteen twentieths of the time.

**Options**, first in a model of the workload: Zipf over 5,000 textures in 500 directories, on one mount. Each cell is misses a task,
and then MiB fetched ahead for each task. The budget is one MiB for every 2 ms that the task has waited, and at 3 ms also what
a 50 MB/s link can carry in the pause.

| Fetched in pauses | 0.3 ms a miss, tasks 6 to 20 | 4 ms, tasks 6 to 20 | 4 ms, tasks 41 to 67 | 4 ms, 100,000 textures, tasks 6 to 20 |
|---|---|---|---|---|
| nothing | 78, 0 | 78, 0 | 50, 0 | 115, 0 |
| the rest of each file that was missed | 57, 9 | 55, 14 | 25, 6 | 95, 24 |
| **that, and its directory's other files** | 53, 8 | 25, 59 | 1, 3 | 92, 60 |

The last column is the warning. When the working set is far larger than what is read, neighbours cost 36 MiB to save three misses.
So there has to be a budget, and it should need no tuning.

**Choice** (`chunks/src/warming.rs`).

- **Waits pay for it.** Each miss earns the time that it took, and a MiB costs 0.5 ms. On a quick network that buys little, and
  on a slow one a lot. When misses stop, so does fetching, after 256 MiB at most.
- **A miss earns at most twice the quickest fetch, and at most 1 ms.** If fetches take 2 ms longer than that on average, they are
  queueing somewhere, and the savings are wiped out.
- **Best first**: the fewest bytes for each miss seen, with a miss in the chunk itself counting as eight in its directory.
- **Only in pauses** of 20 ms, in pieces of 256 KiB, resting for as long as a piece used the link. A mount that is never idle does none.

**Measured.** Paced `shot` on eight nodes on a quiet 32-core virtual machine, 60 tasks, one run each.

| | tiles, p50 and p99 ms | task, p50 and p99 ms | daemons' CPU, ms a task |
|---|---|---|---|
| no warming | 61, 79 | 104, 134 | 157 |
| 2 ms a MiB (two runs, with other small differences) | 48, 78 and 52, 71 | 87, 128 and 91, 122 | 179, 184 |
| **0.5 ms a MiB** | 43, 65 | 83, 112 | 198 |

**A wrong guess.** The first version had only the cap of twice the quickest *recent* fetch, which we thought would keep load from
earning anything. Then 1,040 nodes that shared some dozens of virtual machines started `shot` together. They fetched 1,052 GB
to give their programs 81 GB, and filled the links, so that tasks took 3.3 s at the median. "Recent" had followed the queues up, and even
an honest budget says nothing about whether capacity is idle. Warming now behaves as a background transfer protocol does: it
watches for queueing and gives way at once.

**On separate machines it gains far less than the model said.** Three clusters of eight two-core virtual machines, with round trips
of 2 to 3 ms through tunnels that use those cores. Each ran `baton bench shot --fsync --rate 4` for 30 s with warming and without,
the second in the other order.

| | p50 ms | p99 ms | MB fetched | daemons' CPU, s |
|---|---|---|---|---|
| without | 379, 363, 358 | 545, 586, 614 | 761, 760, 768 | 33, 32, 30 |
| with | **346, 315, 338** | 586, 545, 541 | 1,960, 2,059, 1,479 | 48, 45, 39 |

That is a tenth off the median and nothing sure off the p99, for 40% more CPU. It fetched about 9 MB more for each task, where the model
assumed 60. We believed that the tunnels' jitter looked like queueing, and [were wrong](warming-the-kernel.md). At 400 nodes on starved machines it
fetched next to nothing, which is as it should be. The figures for loopback above are from before it learnt to give way.

**What it costs.** On loopback, a quarter more CPU at this pace, which is 2% of a core for each mount. The read cache now really fills its
256 MiB, and the disk cache is written to more. We first priced a MiB at the CPU that it takes, 2 ms. But a waiting task holds
up more than one core, and a node may use a quarter of one, so the lower price is the better trade.

What is fetched now goes [into the kernel's cache](warming-the-kernel.md), and a quick network may fetch more.
[One budget](one-prefetch-budget.md) has since replaced the prices, the savings and the reserve.
