# Short leases, and a hold time for write tokens

**Problem.** At 400 machines [the whole farm stood still for 10 s](../../measurements/where-the-time-goes.md#why-the-last-were-last), in `stat`, during one round of `shot`'s publisher that took 14.7 s.

## The cause

Our first guess was that readers queued behind a change to a directory. They do not: a pinned token is refused, and the query is answered at once. Only three waits of 4 s were logged, where a queue would have left hundreds.
The stall was made of short requests.

1. The publisher rewrites the four most popular textures in place. The first is the subject of 154 of a task's `stat`s and 22 of its tiles.
2. Getting its write token recalls it from 400 holders, which takes as long as the slowest. Meanwhile no token is granted, so each of those calls asks the leader, some of them several times.
   That is hundreds of requests a task, or tens of thousands a second, at one leader.
3. The first reader recalls the new write token at once. The writer had not used it yet, since it was asking every watcher whether that had the file open for writing.
4. So each of its 16 writes of 64 KiB went through, and each recalled the file again from whoever had been granted it since the last.
5. The leader's queue makes every one of those steps longer, and longer steps bring more tasks into the queue.

We did not trace the run itself. Its figures fit: the median round took 1.16 s, one leader's thread was runnable for 15 s, and other calls had a p99 of about 1 s, of which 14.7 s is 16.

## Options

| Option | Outcome |
|---|---|
| Grant tokens again while stragglers are awaited, and recall those in a second round | Not built. The second round meets other stragglers, since the busiest mounts are the likeliest to ask. It needs a back-off, and leaves readers uncached for its last step. |
| Hold repeated queries until the change has been made | Not built. It spares the leader, but readers then wait for the slow holder. |
| **Let an answer be repeated for a fixed time, and have the change wait that out** | Chosen. There is no message, and no reader can prolong it. |
| The same while another mount has the write token | Not built. Every commit of a growing file would wait for those who poll it. |
| **Keep a write token against a recall for half of the time that it took to get,** up to 40 ms | Chosen, as GFS2's minimum hold time. An `fsync` or `close` ends it early. |
| **Ask only the watchers that may write whether they object to buffering** | Chosen. The leader knows them since level 9. |

A lease is half as long as the change has waited, and at most 0.1 s. So a change that meets no slow holder pays nothing, and a reader asks a few times and then ten times a second.
Once the holders have answered, new leases end with the last one that is running, so readers are uncached only for the commit.

A lease stands for the leader's answer with no token, so the kernel gets no lifetime, and the FUSE layer needed no change. A file may be opened for reading under one. Its mount becomes a watcher as the lease ends.
The leader's own mount gets none, since things may be [withheld](../failover/the-mount-that-died-with-the-leader.md) from it. Nor does anything that has rivals, or a writer.

## Figures

`cargo run --example render_farm 400 5 100`, in the simulator: 400 mounts at 90 tasks a second, round trips of 2.5 ms, and 100 µs for each packet at a shard. Five mounts are stopped half of the time, for up to 0.55 s, and the others a tenth.
It has only the calls on the four textures, the frame and the record, and a task takes 128 ms on 8 mounts. Each row is one run of 20 s. Times are ms, and a task's are of the 395.

| 40 µs a packet | Task: median | p90 | p99 | `stat`s: p99 | Publisher: median | Requests a task |
|---|---|---|---|---|---|---|
| before | 158 | 320 | 566 | 374 | 613 | 33 |
| all but leases | 141 | 280 | 402 | 272 | 370 | 27 |
| all but the hold time and the fewer questions | 142 | 208 | 417 | 125 | 590 | 22 |
| all | 136 | 170 | 276 | 81 | 408 | 18 |

| Task: median; p99 | 8 mounts | 64, one starved | 400 | 400, and 250 µs a packet |
|---|---|---|---|---|
| before | 128; 164 | 129; 399 | 170; 586 | 205; 872 |
| after | 128; 163 | 124; 185 | 141; 265 | 157; 315 |

*All* includes [the changes to appends](overtaken-appends.md#when-records-overlap) of the same day.
**The simulator shows the mechanism, and not the collapse.** Its `stat` is one request where a kernel makes two, its texture has 8 writes, and its leaders lose no time to their hosts.

On ten real mounts with round trips of 3 ms, one of which had 12 ms of CPU in every 600, `shot`'s `stat`s had a p99 of 351 ms before and 106 after, and its tiles 286 and 136. Each is one run of 90 tasks, on a busy machine.

**The cost.** Beside readers, a change that has waited for a holder takes up to half as long again, or 0.1 s. A reader that comes just after a writer has got its token waits up to 40 ms more.

**Left.** While the writer has the token, each `stat` asks the leader and each `open` waits. That lasts for the hold time and one commit with its data, or longer if the writer's own machine is starved.
