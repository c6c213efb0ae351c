# Wake-ups between threads: what did not help

**Problem.** Two thirds of the daemons' CPU time was in the kernel, and mostly not in I/O. `crates/os/examples/echo.rs` showed
why. On this 32-core VM, waking a thread on an idle core costs several times as much as the message that it is woken for.

| Wall µs (CPU µs, both ends) | Both ends on one core | On separate idle cores |
|---|---|---|
| a call of 100 bytes, over TLS | 28 (26) | 141 (97) |
| the same, 32 at once | 1.9 (1.9) | 6.5 (4.4) |
| a call with 64 KiB | 71 (71) | 231 (179) |
| a call with 1 MiB | 1,198 (1,194) | 866 (1,188) |
| an empty job on the disk pool | 8.6 (8.6) | 75 (42) |

A commit passes through about nine such wake-ups, so removing some looked like the way to make it faster.

**Tried.** The code is in the commits "Try polling, pinning and inline syncs against the cost of wake-ups" and "Try handing a
disk job over on one CPU in both directions".

The machine was busy with other work (load average 45 to 90), and two runs of one build differed by up to 47%. So the
variants were put in one build and took turns of 100 ms, in one cluster of 8 nodes on 12 cores. Each cell is operations a
second, and then the daemons' CPU per operation in ms.

Turns in a fixed order, 12 s for each column:

| | 1 appender | 8 lockers | 32 appenders | 32 creators |
|---|---|---|---|---|
| plain | 696, 2.4 | 305, 7.6 | 3,039, 1.6 | 1,255, 3.1 |
| shard and mount poll for 50 µs before sleeping | 700, 2.7 | 281, 7.9 | 3,320, 1.5 | 1,516, 3.0 |
| shard polls for 400 µs | 842, 4.8 | 269, 15.4 | 3,226, 2.0 | 1,359, 4.0 |
| and the mount for 1 ms | 864, 6.1 | 344, 14.7 | 2,971, 2.8 | 1,333, 4.7 |
| and the disk thread for 600 µs | 687, 8.7 | 269, 23.5 | 2,775, 3.1 | 1,195, 5.7 |
| disk thread pinned to the shard's core | 686, 2.4 | 299, 7.0 | 3,191, 1.4 | 1,377, 3.0 |
| both pinned while the job runs | 886, 1.8 | 331, 5.8 | 3,615, 1.2 | 1,533, 2.5 |
| the log synced on the shard's own thread | 483, 3.0 | 224, 7.6 | 2,237, 1.3 | 569, 4.2 |

Pinning both looked like a clear win, and we began to build it properly. But in the next run it lost (432 against 537, and
2,891 against 3,137). A fixed order of eight turns repeats every 800 ms, and so can fall into step with renewals, which come
every 400 ms. Turns in random order, 20 s for each column, with the plain variant entered twice as a control:

| | 1 appender | 8 lockers | 32 appenders | 1 appender, all cores busy |
|---|---|---|---|---|
| plain | 495, 3.0 | 323, 6.4 | 3,908, 1.2 | 595, 2.0 |
| plain again | 525, 2.5 | 310, 6.7 | 3,687, 1.2 | 539, 2.1 |
| both pinned while the job runs | 507, 2.7 | 300, 6.3 | 3,703, 1.2 | 488, 2.2 |
| each pins the other just to wake it | 428, 3.5 | 260, 8.0 | 3,287, 1.3 | 439, 2.4 |
| a scheduler slice of 200 µs | 492, 2.9 | 313, 6.4 | 3,719, 1.2 | 611, 2.0 |

Pinning has not been repeated on a quiet machine. Polling [has](keeping-the-log-busy.md), and there it gained, so a leader now polls
while a lock is contended.

**Decision.** Keep the plain hand-off. Long polling doubles the CPU, which belongs to the renderer, for no steady gain. Pinning
gains nothing that a control can tell from noise, and loses when the cores are busy. What pays is sending fewer messages, and
fewer FUSE requests: see [following-the-caller.md](following-the-caller.md) for the one place where pinning did win.

**Also left alone.** Copies in user space, most of them inside rustls, are 13% of the echo example's samples, and AES is 17%.
A record layer of our own would save most of the copies. At about 1.2 ms of CPU for each MiB sent, that is under 1 ms of a
render task's 34, which is not worth writing cryptographic code for.
