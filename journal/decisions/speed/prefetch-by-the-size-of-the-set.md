# Prefetch by the size of the set

**Problem.** At 400 nodes [a task slept mostly in its tiles, and mounts fetched 156 GB to read 17](../../measurements/0.4.0-at-400-nodes.md#where-shots-time-went). One rule of earnings served two cases that want opposite things.

## What a miss costs

Five stores and three workstations on one machine, 2 ms added to each round trip, and the advance of one mount among 400. Each ran `shot --fsync` every 4.3 s, as a user who owns nothing, and FUSE's tracepoints timed its requests.
For the set that does not fit, the three had 1,500 MiB of memory between them and no disk cache. The load average was 50 to 180, so trust only the counts. Each figure is one run, with no wrong answer.

- **A miss is one round trip,** to a store. The token and the extents came with the directory. Fetching at `open` would overlap 50 µs of 2,700, and the offset is not known then. So only fewer misses help.
- **A set that fits was warm at a mount's twelfth task,** 47 s into the job. That is the limit for a p99 of 100 ms: it allows about eight misses, and with a flat tail that takes nine tenths of the set.
- **A set that does not fit cost 11 bytes for each one read, and gained nothing.** Guesses pushed out what had been read. Its misses fell to 53 by the fifth task, and were back at 80 by the ninth.
- **That farm's set probably did fit.** Small files go to the kernel, and five nodes had 20 GiB. The next run there fetched 9 MB a second on each node while its cores were 62% idle, so the throttle probably held it back.

## Telling the two apart

| Option | Verdict |
|---|---|
| Wait until guesses are found evicted | It wastes as much as the memory holds first. Kept as a check, since only it sees what else uses the memory |
| Add up the candidates | By reasoning: of 17 GB they name 1 GB in the first task, as they do of 1.8 |
| **Mark and recapture over directories** (`client/src/working_set.rs`) | Chosen. It needs no fetch and no message. After 130 first reads, in 50 seeds, it takes 200 directories for 110 to 400, and 4,000 for over 700 |

A set fits if it is within three quarters of the available memory, or the disk cache's room, and within the 4 GiB that the throttle saves up. A larger one would not pay before the job ended.

- **If it fits, a first miss earns what a right guess did:** the bytes that 10 Gbit/s carry in a round trip. That is the rule of renting until the rent would have bought the thing.
- **If not, all fetches together get 1.5 bytes for each byte read.** An opened guess counts as a read of the usual size, so a scan of whole files keeps its prefetch going.

| For each mount | Before | After |
|---|---|---|
| fits: reads that waited for a store, in tasks 1 to 7 | 150, 116, 92, 58, 50, 40, 35 | 172, 88, 38, 26, 12, 8, 6 |
| fits: the first task with under ten | 11 | 6 |
| fits: MB fetched in all | 1,860 | 1,830 |
| does not fit: MB fetched; read by the kernel, in 21 tasks | 1,980; 176 | **306; 191** |
| does not fit: reads that waited, in tasks 12 to 21 | 78 | 78 |
| does not fit: the daemon's CPU, s | 12.2 | 7.1 |

The estimate was 1.2 GiB after 50 misses, and 1.6 to 1.7 from the fourth task on, for a set of 1.7.

**A wrong guess:** we took the last misses for a lack of credit. A log showed credit left and no candidates. A directory of over 8 MiB with one miss was out of that miss's reach, and its parent passed it over because it had had one.
Such directories now speak for each other. By itself that took tasks 6 to 10 from 5.7 waits to 1.8, with seed 7.

## The other changes

These act only among many nodes, so each was measured by its test in the simulator, in `store/tests/data_path`.

| Change | Why | Before; after |
|---|---|---|
| The window closes only when three fetches in a row are late, and counts bytes | Among hundreds of stores one in a few is always distant, and each halved it | 100 MB with one store in six 7 ms away: 330 ms; 220 |
| Reads prefer stores that have lately been quick, and guesses keep to open connections | A mount asks each store too seldom for a suspicion to recur. 1,040 nodes opened 496,000 connections in 25 s | Of 60 stores, those connected: 60; 43. Of 200 reads, those at the slow quarter: 59; 9 |
| A small piece has a crowd only if eight ask within 250 ms, not 2 s | Every mount guesses in the same order, so most guesses and many misses went on to a peer, over a new connection | Of 200 mounts that read a tile in 5 s, those sent on: 176; 0 |

These were not measured by themselves.

- The small files that are read ahead in a directory count as guesses. A hundred at once used to spread over every holder, which is the likeliest reason why 20 cold files had a p99 of 58 ms or more on the farm.
- A read on a new connection is not hedged for eight round trips. The hedge came after 10 ms, and opened another.
- Guesses have their own hedger, so they do not put off a reader's hedge or spend its budget.
- Only two pieces go beside a reader's miss, not eight, and none while a write waits for its stores.
- A reader that opens a republished file before [it has been fetched again](fetching-a-changed-file-again.md) has all of it fetched at once. That is about a third of `shot`'s tasks.

## The throttle took a neighbour for the network

400 nodes on 80 machines then ran `shot` with these changes. 70 to 100 s into the job the median node was still fetching 7 MB a second, with the cores two thirds idle, and its tiles took 114 ms.
The run before had 260 ms, but at 30 to 70 s, so the two do not compare. The p99 was 10.6 s. One machine had a median of 11.6 s, where the next had 0.5, and one host took 70% of its CPU.

By reading, the throttle's round trip was the quickest fetch of all, and each node there has four stores on its own machine. Beside those every other fetch was late, and a wait earned a tenth of its due. A rack would do the same.
It is now the least lower quartile of 16 fetches in a row. In the simulator, with one store in twelve near and the others 4 ms away, 100 MB took 2,520 ms before and 230 after. The farm's logs cannot confirm that this was its cause.

## Other workloads

The same cluster and advance, one run each from cold. The cells are one mount's MB fetched, MB read by its kernel, and `READ`s.

| | Before | After |
|---|---|---|
| `skewed`, half the files, seed 2, for 20 s | 864; 66; 587 | 867; 51; 465 |
| `skewed`, 1.1 GB in 300 MiB, seed 3 | 694; 120; 1,073 | **201**; 130; 1,165 |
| `textures`, a fifth | 549; 187; 7,351 | 547; 187; 7,350 |
| `read`, one stream | 645; 644; 615 | 649; 644; 615 |
| `scene` | 71; 64; 70 | 69; 64; 70 |
| `fresh` | 446; 79; 76 | 429; 82; 79 |
| `shot`, 1.1 GB, seed 5, ended after each mount's second or third task | 225; 23; 278 | **885**; 20; 234 |

Two got worse. A set that does not fit has 9% more misses in its first 20 s, and a job that ends early has fetched four times as much in vain.

## What stands in the way

- **Where the set does not fit, 200 tiles take about 80 round trips,** or 220 ms. The program asks for one at a time, and nothing names the next.
- **Where it fits, the first five tasks are slow, and a short job fetches far more than it reads:** 1.8 GB, of which 21 tasks read 0.3.
  A MB costs a mount 3.5 ms of CPU here. On the farm's virtual machines it costs about 10, much of it in touching new pages, and as much again in their tunnels. So a node with one such core needs 40 s for the set.
- **Memory that only seems to be available is filled once.** Three mounts shared 2,700 MiB, which each took for its own. They stopped guessing at 1,250 to 1,570 MB, and their kernels had read 100 to 150.
- **A task that meets the publisher waits for its commit:** 9 to 33 ms in `open`, and two or three misses.
- **A replaced scene costs two or three round trips.** Fetching it ahead would give each rename 400 more holders, for a file that few of their next tasks read.
- A warm task still makes 440 requests for its opens and closes, 100 lookups of new absent names, and 155 `GETXATTR`s: 20 to 25 ms.

The switches for the number of mounts and for the throttle are in the commit "Experiment: prefetch by the size of the set, with switches for the mounts and the throttle".
