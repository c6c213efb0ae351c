# Warming goes into the kernel's cache

**Problem.** [Fetching in pauses](fetching-in-pauses.md) had cost a quarter more CPU and gained a tenth, far less than its model said. A
trace of one task showed one reason. A tile that had been warmed was still a `READ`: the kernel allocates pages (35 µs), and the daemon
reads its disk cache, verifies and copies (85 µs). A miss is 290 to 450 µs, so a hit saved only two thirds of it. And every warmed byte
was written three times: to the daemon's memory, to the disk cache, and at last to the kernel.

| Option | Why not |
|---|---|
| A thread of ours opens the file and advises the kernel to read it | It reuses every rule for reads, but costs three requests for each file and one for each 128 KiB, and they look like a program's. |
| `NOTIFY_STORE` for any file | It takes each page's lock, which a `READ` that we have yet to answer may hold. On another thread it would race with a purge. |
| **`NOTIFY_STORE` for closed files alone** | |

No page of a closed file is locked by a request, so the mount's own thread can store, with nothing awaited between its check and the store.
The pages are recorded as a read's would be, and the next `open` drops them if the file has changed. A store that ends beyond the kernel's size
would raise it, so a file whose size is in any doubt is refused. What is refused goes to the daemon's caches, as before: a fifth of the bytes on
loopback, and a sixtieth between machines. We cannot see the kernel evict. But a miss in what it was given says that it has, and that chunk
is then kept by the daemon.

## With 3 ms round trips

Eight two-core virtual machines, paced `shot --fsync` for 20 s after 10 s of warm-up, one run each. The cells are the median and the range of the
eight machines' own figures. No answer was wrong.

| Warming goes to | p50 ms | slowest task, ms | a late task's 200 tiles, ms |
|---|---|---|---|
| the daemon | 390 (340–466) | 478 (395–602) | 210 to 290 |
| **the kernel** | **260 (199–407)** | **358 (294–584)** | **81 to 133** |
| the kernel, six pieces at a time and no fear of queueing | 273 (233–373) | 360 (302–565) | 88 to 156 |

**That gain is partly an accident, which this run uncovered.** We had blamed the earlier disappointment on jitter that looked like queueing. With
counters in, the gauge never tripped once. Warming had fetched 1.3 GB on each machine and kept 256 MiB of it, because *the disk cache was off*:
it gave way when under a tenth of the disk was free, and these thinly provisioned disks showed 24 GB free of 252. So it had probably been off in all our earlier
timings on separate machines. Now 16 GiB free is enough on any disk. We did not repeat the first row with a disk cache, which would have closed much
of the gap.

## On loopback it gained nothing by itself

Eight nodes on a quiet 32-core virtual machine, alternately, 80 tasks a run. The later build also had other changes.

| | p50 ms | p99 ms | daemons' CPU, ms a task |
|---|---|---|---|
| before | 87, 68, 79 | 133, 98, 110 | 217, 167, 196 |
| into the kernel | 85, 77, 77 | 119, 117, 111 | 215, 181, 183 |

We had expected a tenth off. But on a quick network a miss earns half a MiB, so little was being warmed, and real misses were still half of the
tiles' time. So we tried lower prices, in turn, 48 tasks a run:

| A miss buys | tiles, p50 ms | task, p50 ms | slowest task, ms | CPU, ms a task |
|---|---|---|---|---|
| half a MiB | 49, 45, 43 | 95, 85, 79 | 138, 108, 100 | 237, 209, 189 |
| 2 MiB | 35, 32, 34 | 81, 72, 72 | 176, 94, 125 | 310, 267, 270 |
| 7 MiB | 36, 32, 30 | 72, 72, 72 | 116, 90, 99 | 268, 259, 263 |

The host was busy during the first run of the first two rows. On a host that was busy throughout, an earlier try had shown no gain from any of
them: all eight nodes share one machine here, and one's warming slows another's task.

The last row is the best, and as a standing price it would be reckless. With a working set that never fits, a node at the studio's pace would fetch
140 MB/s for ever and use a third of a core. **So it is a reserve**: 2 GiB at that price, which takes ten minutes to fill again. A new shot is warmed
in its first seconds, and the long-run cost is at most 3.5 MB/s more. It is used only where a fetch can take under 0.4 ms, and queueing still stops it.
The price is a quarter more CPU while it lasts, which is the whole of a short benchmark. [The comparison with peers](../../measurements/an-older-build-beside-its-peers.md) has the result.

The switches are in the commit "Experiment: warm into the kernel's cache, and four ways to shorten a storm, each behind a switch".

## What is left in a task

- **The publisher.** Most of the slowest tasks start as a popular texture is rewritten. Nobody may cache its attributes for those 11 ms, and the
  stats take 33 ms instead of 19. The writer used to keep its token 10 ms longer, for the sake of a rename that only new files get. We
  stopped that, and saw no change. The cure is a token for attributes alone, which we did not build.
- **A mount's first task** meets 590 cold directories one after another: 1.5 s with 3 ms round trips. Walking ahead of it would need a
  measure of its own usefulness, since in a large tree it would multiply the shards' load.
- **Three requests for each `open`**, at about 17 µs each.
