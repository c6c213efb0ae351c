# A task, phase by phase

**The question.** A paced task of `shot` took 66 ms on a quiet machine, and 10 in a local directory. Where does the rest go, and which of it can a mount remove?

**Method.** Eight nodes and mounts on a 32-core virtual machine that ran nothing else, Linux 6.18, the files' owner, at "Stop telling writers of pages that died with another node".
The load generator read the clock after each call, which adds about 2 ms, and counted its sleeps, which are its round trips. One run each. Times are means, in ms.

| Phase | Local | Here | Round trips to the daemon | Of those, on to another node |
|---|---|---|---|---|
| 1,400 stats | 4.8 | 11.1 | about 15, all for republished files | about 2 |
| 600 absent names | 2.0 | 15.2 | 290, at 37 µs | none |
| the scene | 0.1 | 1.4 | 4 | up to 2 |
| 200 opens | 0.9 | 11.2 | 200, at 44 µs | about 4 |
| their reads | 1.4 | 8.3 | 15, at 410 µs | most |
| their closes | 0.2 | 6.1 | 200, at 30 µs; the releases ride along | none |
| checking the bytes | 1.5 | 1.4 | | |
| 20 cold files | 0.3 | 6.8 | 60 | a few; prefetch brings the rest |
| the frame and its rename | 1.6 | 17.4 | 30 | a chunk and three commits |
| the record | 0.3 | 3.6 | 6 | a commit |
| **the median task** | **13** | **79** | **830** | |

The last column is reckoned from the slow calls, and was not traced. The daemons used 225 to 260 ms of CPU a task. In one run that was 104 in the mount's thread, 19 in the renewer, 43 in shards and council, and 23 in stores.

## What a round trip costs

A tight loop makes one in 7 µs. A task that comes every 2 s pays five times that, and no way of scheduling changed it. The load generator drew a variant for each task, about 24 tasks each:

| The mount's thread | p50 ms | p90 ms |
|---|---|---|
| follows the caller, and stands aside if shunned, as it does today | 79 | 110 |
| follows from the first request, and always stands aside | 80 | 93 |
| never follows | 82 | 102 |
| follows, and never stands aside | 85 | 106 |
| follows, and polls for 0.3 ms | 94 | 129 |
| only polls | 106 | 146 |

With a spinner on every core, today's way gave 124 ms, never following 125, and always standing aside 148. The idle run before it gave 64. The task's own thread needs 26 ms of CPU, and gets half a core.

The profile is flat: no function of a request has 1% of a task. We take the rest to be cache misses all along the path, in the kernel too, but this machine has no counters to show it. So only fewer requests help.

**A wrong guess: huge pages.** A run with them in the daemon's heap gave 64 ms after one with 78. But the renewer, which runs only in the kernel, had gained as much.
In a second trial we collapsed one of two daemons' heaps with `MADV_COLLAPSE`. Its renewal fell from 41 to 33 ms, and the other's from 40 to 32. They cost 41 MB and gained nothing.

## Which requests can go

| Requests | Verdict |
|---|---|
| lookups of absent names | [Those that repeat have gone](../decisions/speed/lasting-absences.md#how-they-came-back): 125 are left of 305, and 7 ms are saved. |
| stats and reads of republished files | [Fetched again in the background](../decisions/speed/fetching-a-changed-file-again.md). |
| reads of files that the mount wrote itself | They were an eighth of the set, and [were never prefetched](../decisions/speed/prefetch-earns-its-bytes.md#files-that-the-mount-has-written). |
| `FLUSH` | `FOPEN_NOFLUSH` saved 5 ms, and is not exact. `close` ends a process's locks, and `FLUSH` is the only notice of that. `locks_remove_posix` would send an unlock, but only if the inode has a lock in the kernel's own list, where FUSE puts none. |
| `OPEN` and `RELEASE` | `ENOSYS` ends them for the whole mount. Every file would then be opened through the page cache with one handle, writers' too. |

So about 440 round trips stay, or 17 ms. With the 13 ms of a local task, the 125 new misses and today's writes, the floor on this machine is about 55 ms, and not the 42 that is three times a local p99.

## What the changes gained

The same machine, as a user who owns nothing, with the load generator unchanged. The builds took turns, the older first: "Leave the parents of a node's directories open to users", and that with the mount's changes alone.
The nearest command is `baton bench shot --fsync --rate 4 --warmup 10 --seconds 30 --user 65534`. No answer was wrong. The first run was on a fresh machine.

| | Before | After |
|---|---|---|
| p50, ms | 87; 79; 64 | 70; 57; 62 |
| p99, ms | 331; 112; 104 | 121; 91; 95 |
| the daemons' CPU, ms a task | 431; 209; 181 | 215; 177; 188 |
| the first mount's lookups, in 20 tasks and the set-up | 10,734; 10,848; 11,014 | 7,927; 8,014; 7,995 |
| the publisher's p50, ms | 25; 23; 19 | 27; 22; 23 |
| its slowest round, ms | 96; 53; 33 | 93; 83; 91 |

Tasks are quicker in every pair, but the ranges overlap. The CPU has not fallen by more than the noise.

## What is left

| Case | Measured | What stands in the way |
|---|---|---|
| a user who owns nothing | about 6,000 `GETXATTR`s in 20 tasks, the renewer's perhaps among them | Each renewal makes the kernel forget that a file has no access control list, so its next `open` asks. |
| 2 ms round trips, a mount's first task | 1,003 and 1,280 ms, on a busy machine | About 150 tiles that nobody could have named take 300 ms. The stats make 2,800 requests before lifetimes have been earned. |
| the same, a steady task | 166 ms | The frame and the record take 55 ms, and cold tiles 56. That was before a mount prefetched its own files, which were half of the set. |
| Python through 100 search paths | 74 to 101 ms, and 39 to 63 locally, on a busy machine | Its 1,200 requests: each directory's listing takes four, and masks its access time, so that `stat` asks again. |
| a task after five idle minutes | not run | Names are still renewed then, but absences have gone, which should add 7 ms. |

The switches for scheduling and for `FLUSH` are in the commit "Try ways of shortening a task, each behind a switch".
