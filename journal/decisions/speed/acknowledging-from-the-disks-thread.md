# A follower's disk thread sends its acknowledgement

**Problem.** A lone commit took 1 ms on a quiet machine, twice `baton bench bare`. We [had put that down to eight wake-ups](../../measurements/what-a-commit-costs.md), and aimed at 1.3 times `bare`.
**That was a wrong guess, and the target is missed:** a commit is still 1.9 to 2.3 bare ones. With no hand-off to the disk at all it would be no quicker than it is now.

Unless it says otherwise, the figures are of release builds on a 32-core virtual machine (AMD EPYC, Linux 6.18) that ran nothing else, with eight nodes on one virtual disk. Its host was shared.

## One commit, hop by hop

Root's `futimens` on a workstation's mount, from a trace of system calls. Medians in µs, of one run each. The host was busier in the second, so read its column against the rows that did not change.

| | Before | After |
|---|---|---|
| waking the mount | 18 | 21 |
| *the mount checks the caller, and asks* | 81 | 109 |
| to the leader | 30 | 33 |
| *the leader rehearses, proposes and wakes its disk's thread* | 90 | 109 |
| to the slower follower | 81 | 100 |
| *it takes the entry* | 42 | 66 |
| waking its disk's thread | 64 | 70 |
| the write and the sync | 302 | 362 |
| **until the acknowledgement is sent** | **69** | **21** |
| to the leader | 47 | 59 |
| *the leader applies and answers* | 76 | 93 |
| to the mount | 59 | 63 |
| *the mount takes the answer* | 54 | 69 |
| waking the program | 17 | 21 |

The two hand-offs to and from the disk were 133 µs of 1,030. Our own code, in italics, is 343, and `bare` has none of that, nor the hop through FUSE.
Its profile is flat, and functions of a few instructions rank high in it, so we believe that it is mostly cache misses after each sleep. The machine has no counters to prove that with.
The mount's first row includes reading `/proc/PID/status`, which only root pays for.

## Options

The first comparison gave each variant a fresh cluster, and the host's noise swamped it: `bare` itself ranged from 455 to 2,268 a second.
The second switched one cluster between the variants every 60 commits, in random order. Each cell has three runs of 12 s. `bare` took 440 to 530 µs, but for two starts.
The code is in the commits "Experiment: switches for each hand-off between a role and its log's disk" and "Experiment: switch a commit's hand-offs while the cluster runs", with the script that ran them.

| | Median commit, µs | CPU of all shard threads, µs each | Of their disks' |
|---|---|---|---|
| as before | 1,153; 1,217; 1,033 | 843; 944; 718 | 393; 441; 351 |
| **the disk's thread acknowledges, and a sync wakes nobody needlessly** | **1,077; 1,173; 943** | **642; 779; 581** | 398; 478; 355 |
| that, and the leader sends before it wakes its own disk's thread | 1,202; 1,172; 978 | 737; 762; 584 | 457; 468; 361 |
| the rows below each add one thing to that: | | | |
| the disk's thread is pinned to the role's CPU | 1,210; 1,237; 1,010 | 757; 802; 603 | 390; 426; 326 |
| the leader is woken by its own sync, to keep it warm | 1,161; 1,155; 986 | 724; 772; 605 | 463; 486; 378 |
| no timer for a late commit | 1,213; 1,188; 963 | 723; 782; 592 | 447; 490; 375 |
| no seal after a sync (unsafe) | 1,136; 1,231; 1,028 | 714; 814; 627 | 429; 474; 377 |
| entries go to all four followers | 1,281; 1,356; 1,167 | 980; 1,131; 844 | 748; 824; 647 |
| every replica syncs on its role's thread (unsafe) | 1,064; 1,178; 934 | 1,004; 1,175; 857 | 0 |

With 20 ms between commits, as in a paced job, one took 2,027, 2,062 and 2,124 µs before. By the third row's design it took 1,902, 1,934 and 2,142.

The next ratios are medians over 11 or 12 turns of 100 ms, of requests a second or, for `crowd`, of the bytes that shards received. They too are of the third row's design.

| Against the design before | | With the pinned thread too | With no polling for a lock's queue |
|---|---|---|---|
| `locks`, which made 459 to 530 a second over all turns | 1.05; 1.07; 1.01 | 0.99; 1.01; 1.01 | 1.02; 0.93; 0.98 |
| `hotdir --scale 0.01`, 1,768 to 2,297 | 0.89; 1.13; 1.05 | 0.76; 0.87; 0.88 | |
| `crowd create`, 4,864 to 6,474 | 0.96; 1.02; 0.95 | | |

**Choice.** The second row. It gains 4 to 9% of a lone commit, and takes 12 to 16% off the CPU of the shard's threads and their disks' together. Under load it gains nothing.
It is as quick as syncing in place, and the role's thread still never waits for the disk.

- The role encodes the acknowledgement, and hands it over with the entries (`consensus/src/store/scribe.rs`). It is sent only after their sync has succeeded, so to Raft nothing has changed.
- The disk's thread never waits for the connection. If that is in use, closing or gone, the packet goes back to the role's thread (`os/src/net/shortcut.rs`).
- The role learns of a sync with its next message or tick. It is woken if the sync has failed, if some other message is held back, or if it leads and a follower has overtaken its own disk.

Sending first ("Send a leader's entries before waking its own disk's thread") was taken out again.

## Tried elsewhere

These two ran on four cores of a saturated machine, on fresh clusters in turn, so only the CPU means anything.

| CPU of all shard threads for a commit, µs | Without | With |
|---|---|---|
| the code mapped on huge pages | 856; 782; 760; 598 | 915; 827; 907; 634 |
| fat link-time optimisation, with one code unit | 724; 605; 568; 595 | 546; 524; 582; 605 |

Measured against the disk threads' CPU, which is the kernel's, the second saves about 9%. But its last step is over five minutes on one core, where a whole build takes two. Neither was kept.

## Not built

- *`io_uring` or AIO from the role's thread.* The last row of the table bounds its gain at nothing. And as far as we know, a submission to ext4 can wait for the journal or a frozen file system, which would silence the thread.
- *`O_DIRECT` and `O_DSYNC`* [were no quicker](../../measurements/what-a-commit-costs.md#the-sync-is-not-ours-to-speed-up). The log is already written over zeros, and all of a node's groups already share one sync.
- *Entries to all followers when round trips are long.* On one disk it loses 10 to 20%. On separate machines it might cut the tail, and we had none to try it on.

## What stands in the way of the other targets

- **1,300 locked increments a second** would be 770 µs each. One is a commit, a hop to the next holder and three requests of FUSE, and the commit alone takes longer.
- **12,000 creates a second by 400 clients.** The leader's thread is 95 to 100% busy, at 153 to 197 µs for a file of 4 KiB and 115 to 194 for one of 100 bytes. That is three requests, and 83 µs would be needed.
  A profile gives 31% to sockets and TLS, 20 to Raft and apply, and 17 to rehearsing. No function has over 6%. Beginning a change without a task of its own (0.87; 1.01; 0.98) and larger rounds for the couriers (0.99; 1.02; 1.04) did not help.
  Even with the sockets on other threads it would stop near 9,000, so this takes more than one leader for a directory.
- **450 tasks a second of `render --fsync`** is not a matter of commits. Each task writes 3.3 to 3.6 MB to the one disk, so the target is 1.5 GB/s. That disk [sustains about 450 MB/s](stalled-streams.md) once setting the assets up has spent its burst. One run each, of 3 s after 2:

  | | Tasks a second | The disk | Daemons' CPU, ms a task | Of a task's median, in stats and tiles |
  |---|---|---|---|---|
  | as it is | 133 | 88% busy, at 520 MB/s | 57 | 133 of 222 ms |
  | a tenth of the assets | 394 | 88% busy, at 1,330 MB/s | 25 | |
  | all the assets, on a RAM disk | 336 | | 52 | 60 of 97 ms |

  In the first two runs the processors also waited 205 s in all for the host. With no disk in the way, the limit is the mounts, whose caches are still filling.
