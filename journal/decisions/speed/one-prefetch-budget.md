# One budget for prefetch

**Problem.** [Prices and savings](fetching-in-pauses.md) paid for 2 MiB a miss at most, and [the reserve](warming-the-kernel.md) served only networks quicker than 0.4 ms.
At 2 ms round trips about 100 reads of a `shot` task still reached the daemon after a minute, though its 1.5 GB would have fitted in memory many times.
Fetching never ended, so neither did its CPU.

**The floor.** A set that fits must cross the network once. After that a task needs requests only for what has been republished or never seen, which is
5 to 25 in `shot`. A first task has about 130 files that nobody could have named, and five eighths of them cost a round trip: 190 ms at 2.3 ms.

| Question | Choice | What lost, by reasoning alone |
|---|---|---|
| How much | A token bucket: 8 MiB/s, with 512 s saved up | A plain rate is either too slow for a new set or too dear for one that never fits. |
| How fast | Up to eight pieces of 256 KiB. The window halves when a fetch takes 2 ms more than twice the quickest, and at one piece it rests | Stopping dead, as before, needs new misses to start again. |
| What | The rest of a missed chunk. At each level of the tree, the other children, if they are under 8 MiB for each child that was missed in | Counting all the misses below a directory would let a busy subtree pull in an archive beside it. |
| When | In pauses of 10 ms, and while one reader alone waits for a store over 1 ms away | Beside several readers, or on a quick network, it would take the thread that they need. |
| Where to | Files of up to 4 MiB to the kernel, in pauses. Larger ones to the disk cache | All to the disk as well would triple the copying. Large textures stay open, so the kernel refuses them. |

## What each step gained

One of eight local nodes ran paced `shot`, on four cores of a machine whose load average was 55 to 115. So only counts are given. Each row is one run, and other
changes landed between them.

| | Round trip | MB from other nodes after 3 tasks, of about 1,000 | Of all, into the disk cache | `READ`s in a task after the sixth |
|---|---|---|---|---|
| prices, savings and the reserve | 0 | 639 | 87 | about 45 |
| the budget, and misses counted up the tree | 0 | 803 | 66 | about 41 |
| the same | 2 ms | 641, and 900 after four | 42 | about 36 |
| and small files that were read ahead go on to the kernel | 2 ms | 828 | **334** | about 45 |
| and files are introduced to the kernel first | 2 ms | 657, and 940 after four | 23 | **about 15** |

**A wrong guess.** The fourth row was meant to be a gain. But directories were by then prefetched too, so a miss brought files that the kernel had never looked up, and it takes no pages of those.
Now such a chunk waits while a thread of ours lists its directory.

**A set that never fits.** `scripts/compare --only textures --nodes 5 --scale 0.4 --idle=15`, one round against 0.2.0: a task fetched 607 MiB before and 168 after, and took 2,327 and 1,368 ms.
That includes the new disk cache and every other change since. What it still fetches is probably chunks that its own node stores: they are never cached, and are read from their keeper.

## Not done

- No first task was timed here, and nothing on separate machines.
- A set of small files that never fits was not run. It would cost the whole budget for as long as misses go on.
- Replaying what an earlier task read would help a first task, and needs a trace of a real render to judge.
