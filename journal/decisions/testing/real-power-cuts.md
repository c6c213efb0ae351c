# Power cuts, partitions and pauses on separate machines

**Why.** Killing a process leaves its unsynced writes in the page cache, so no test on one machine can show that `fsync` is
called where it must be. The simulator models lost writes, but only as we imagine them.

**Set-up.** Seven virtual machines with four cores each, Linux 7.3, founded with `baton init` and `baton join`. A power cut
kills every process and drops whatever was not synced in the data directory. Each machine ran `baton check record` and
`baton bench render --quick --rate 5` throughout. Clocks were taken to agree within 50 ms, so a staleness shorter than 100 ms
cannot show here; the checker on one machine covers that. The commands are in [docs/checker.md](../../../docs/promises.md).

**First run**, 250 s, 404,067 calls. Every promise was kept, and `baton fsck` found nothing afterwards.

| Fault | Longest wait for the victims' files | for other files |
|---|---|---|
| power cut of the council's leader, for 20 s | 12.2 s | 2.7 s |
| power cut of two nodes, 6 s apart | 18.0 s | 2.8 s |
| power cut of all seven | mounted again 1.5 s after the nodes were started | |
| two nodes cut off for 25 s (their own calls failed within 17.2 s) | 12.3 s | 3.0 s |
| one daemon stopped for 15 s | 10.0 s | 2.0 s |
| one machine's programs frozen for 5 s; no error anywhere | 6.1 s | 2.2 s |

**Second run**, after the last fixes, on new machines and with other victims: 200 s, 297,969 calls. Again every promise was kept and
`baton fsck` was clean.

| Fault | Longest wait for the victims' files | for other files |
|---|---|---|
| power cut of one node | 12.1 s | 3.1 s |
| power cut of two nodes, 6 s apart | 16.5 s | 2.2 s |
| power cut of all seven | mounted again 1.7 s after the nodes were started | |
| two nodes cut off for 22 s (their own calls failed within 17.6 s) | 11.2 s | 2.2 s |
| one daemon stopped for 15 s | 10.4 s | 1.9 s |

**The main job with 3 ms round trips**, on the first run's machines, paced at 4 tasks a second, one run: each node's median task took
315 to 424 ms and its worst 422 to 471 ms, with no error or wrong answer. We did not profile it. By count, about 80 cold reads
from other nodes, one after another, would explain most of that.

## The closing check

Four more runs on seven machines, with [more programs and more kinds of fault](faults-on-real-mounts.md). We measured the clocks this time: they were
within 23 ms of each other, and intervals were widened by 20 ms at each end. [docs/failures.md](../../../docs/failures.md) has the waits. No answer was wrong and
nothing was lost, even when all seven lost power and two came back empty.

**But after one power cut of all seven, the cluster did not come back.** This kind of power cut kills processes and leaves the kernel running. It
killed each daemon together with its supervisor, and on four machines a thread of the daemon was just then waiting for an answer from its own
mount. Linux does not let such a thread exit, so the dead daemon kept the mount, the data directory and the port. The next daemon asked it
to give way, and waited for ever without a word. No test had seen this, because `baton dev kill` aborts the mount for just this case, and so hid it.
A true loss of power cannot cause it, but `kill -9` of both processes can.

Once we had aborted the mounts by hand, all came back, and the history and `fsck` were clean. The next daemon now does that itself ("Start even when a killed
daemon is stuck in a call on its own mount"). The last run was on that code. We then killed both processes on purpose as such a call began, and caught the thread
five times in 29. Four times the node was serving again within 2.5 s. The fifth time we had run `umount -l` first, so it could not find the mount, and
refused to start. [docs/restarts.md](../../../docs/restarts.md) has the way out.

On the code just before that fix, `baton check run` also passed 68 trials on quiet machines, and 9 of `random`, for 22 minutes, on a busy one. On the fix it
passed 26 more, which covered every scenario but `calm`, `long-death` and `saturate`.
