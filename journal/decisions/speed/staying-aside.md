# What an open costs, and staying aside between replies

**Problem.** Once attributes have lifetimes, a `shot` task still opens and closes 222 files. On Linux 6.18 a request had been costing 75 µs, which would make that 50 ms.

**The floor** is two round trips and three requests for each file. `close` must send `FLUSH`, the only notice that a process's locks on the file have ended, and `RELEASE` rides with the next request.
A daemon that answers from memory on its caller's CPU took 14 µs for all three with a read of 64 KiB, and 103 µs from another CPU.

**A wrong guess.** We expected needless work: reads of `/proc`, marks of the gate, eBPF or hand-offs. `strace` of 1,000 opens, reads and closes showed none of those. Each request is one `read` and one `writev`,
the ledger is stores into shared memory, and the handlers are under a quarter of the thread's time. The rest of the calls were for scheduling: two `sched_setscheduler` for each reply, to [stand aside](standing-aside.md), and a look at the caller's CPU for every 17.

**Options.** They are in "Try ways of sharing a CPU with the caller". The load generator drew one for each task of paced `shot --fsync`, on eight nodes of a 32-core virtual machine with Linux 6.18 that ran nothing else.
Attributes had a plain lifetime of 1.8 s, which is unsafe, so a task made about 1,240 requests and 222 releases, with cold reads among them. Each cell is p50 and p90 in ms, of 11 to 33 tasks. The first run was on a fresh machine.

| | First run | Second run | Its scene and tiles, p50 | A spinner on every core |
|---|---|---|---|---|
| do not follow | 98, 168 | 87, 121 | 34 | 174, 206 |
| the same, and poll for 0.3 ms | 96, 159 | | | |
| follow, and never stand aside | 128, 158 | | | 146, 183 |
| follow, and stand aside for each reply (before) | 98, 126 | 91, 118 | 37 | 147, 182 |
| the same, looking sooner for a caller that has left | 117, 160 | 87, 106 | 31 | 153, 186 |
| **and stay aside between replies** | 97, 167 | **73, 88** | **25** | 151, 184 |
| and follow after two requests, not eight | | 71, 100 | 27 | |
| stay aside, and poll, also through waits for the network | 100, 129 | 73, 100 | 27 | **294, 349** |
| stay aside, and no `FLUSH` for readers (not POSIX) | | 74, 96 | 24 | |

So standing aside for each reply gained nothing over not following: the changes of class cost what the wake-ups had. Staying aside gained a fifth in the second run, and nothing that shows in the first, which was noisier.
Polling gains nothing on idle cores, and doubles a task on busy ones. Doing without `FLUSH` would save about 2 ms.

**Choice.** The thread stays in the idle class until the streak ends, or the watchdog finds that it has not replied for 2 ms. The watchdog now frees it from its pin too. It leaves the class before it starts a thread or a supervisor, which would inherit it.

One thread that took the CPU used to stop it from standing aside for a second. That is the third row, the worst on idle cores, and one task in ten met it in the first run. The pause now starts at 1 ms, and grows eightfold to a second if it recurs.
The row "before" paused for 125 ms, so that one task would not slow the next, and so flatters the old code. A request that has been waited for now brings the next look nearer, where the trial looked at once: with `autogroup` scheduling nearly every request is.

**How far above the floor.** With true lifetimes, in three later runs on the same kind of machine, a task's 201 warm opens took 8.8 to 11.2 ms and its closes 5.0 to 7.4, where a local directory's take 0.8 and 0.2.
That is 70 to 90 µs a file, or about six times the floor, which was timed in a tight loop.

**Flat out.** We suspected it of starving the thread under `shot --fsync` with four threads on each of eight mounts. In three pairs of runs on that machine, following gave 86, 107 and 160 tasks a second, with p99 at 1,157, 713 and 696 ms.
Not following gave 104, 110 and 108, with 612, 729 and 645. The host starved the first pair. Only 2 to 3% of replies were written aside, since threads interleave, and the longest took 9 ms. So it is not what limits that job.
