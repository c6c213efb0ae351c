# Standing aside for the caller

**Problem.** About 300 of a `shot` task's failed lookups reach the daemon, which answers them from memory. They took 57 µs each, where
[following the caller](following-the-caller.md) should have made it about 20. We set out to make fewer, and first timed a loop of them:
300 in a row cost 24 to 32 µs each, but 5,000 cost 90 to 106.

**Cause.** Following works against the scheduler. Our reply wakes the caller while we are on its CPU, so Linux looks for an idle one and
moves it there; sixteen requests later we follow, and it moves again. It stays put only while the scheduler finds no CPU that it counts
as available. That is why following had paid [only with every core busy](../../measurements/where-a-task-waits.md).

**Options.**

| Option | |
|---|---|
| Give absences long lifetimes | [Rejected before](../../measurements/where-a-task-waits.md): a stuck eviction ends only when the lifetime does. A daemon that crashed would also not know which names to drop. |
| Renew absences in the background | No reply can carry several. By arithmetic, sparing a task 200 requests takes some 2,500 every window. Not built. |
| Pin the caller | Its children would inherit the pin. |
| Run the daemon's thread as `SCHED_IDLE` | A CPU with only such threads counts as idle, so the caller stays. But a busy renderer would starve the thread that renews the session. |
| **`SCHED_IDLE` only while a reply is written** | |

The thread stands aside only once a caller has moved away from it, which shows that there are idle CPUs. A watchdog gives it its priority
back within 2 ms if the caller does not return. If a request was waiting by then, a third thread had the CPU, and it does not try again for a
second. Leaving the idle class takes root or `CAP_SYS_NICE`; without that, nothing changes (`fuse-sys/src/aside.rs`).

**Figures.** Eight nodes on 14 cores of a 32-core virtual machine whose other cores were overloaded, so every time here is long. In each
run of paced `shot --fsync` the switch was thrown after every third task. Milliseconds, p50 and p90, of 32 to 48 tasks for each cell:

| Run | 2,000 stats: off | on | whole task: off | on |
|---|---|---|---|---|
| the whole thread idle, by `chrt` | 34, 97 | 20, 50 | 129, 262 | 103, 226 |
| only for replies | 44, 121 | 33, 56 | 149, 285 | 152, 190 |
| the same again | 47, 89 | 37, 88 | 183, 373 | 160, 381 |
| a spinning process on every core, with no pause after a rescue | 53, 75 | 47, 92 | 168, 210 | 157, 246 |
| the same, as it is now | 50, 81 | 49, 81 | 185, 266 | 173, 237 |

**On a quiet machine `shot` gained nothing.** In three rounds of the builds before and after, its stats took 20.5, 14.6 and 19.0 ms without, and 20.2,
18.1 and 19.5 with. Our explanation, not confirmed, is that a virtual CPU which has slept for long does not count as available, so a short
burst on an idle machine was staying put anyway.

It stays for long runs of requests. With a build from before and one from after, alternately three times on 14 cores, 3,000 failed lookups in a row took 59 to 149 µs
each without and 17 to 27 with; 300 took 28 to 43, and 17 to 29.

It now [stays aside between replies](staying-aside.md).

**What is left.** A trace shows 20 µs a request for as long as the two stay together. Any other thread that is woken on that CPU parts them, and
on that machine the kernel's workers for other people's disks did so about once a millisecond. It does nothing for several busy threads on one mount.
