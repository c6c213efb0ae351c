# Overlapping creates in one directory

**Problem.** The kernel holds a directory's lock from a create's lookup until we answer `CREATE`. A create must be on three disks
before it returns (I1). So a mount made one file for each commit, however many threads it had, and eight mounts made about 2,200 a second.
Twice MooseFS, which syncs nothing, would have needed a commit of 1.4 ms under full load.

| Option | Why not |
|---|---|
| Answer before the commit | It breaks I1, and `O_EXCL`. |
| Refuse `CREATE`, so that the kernel sends `MKNOD` under the lock and `OPEN` after it | It is for good and for the whole mount, and `MKNOD` does not say whether it is exclusive. |
| Make the commit faster | [We did](a-leaders-cost.md), but a lone commit takes 1 ms, and a create under load took 3.4. |
| **Answer `CREATE` at once, and hold back the request that follows it** | |

**How.** Having dropped the lock, `open` checks its permissions on the new file. It asks for no rights, so the check cannot fail, but it first
wants fresh attributes, and our answer to `CREATE` has never given them a lifetime. So every create was already followed by a `GETATTR`, from inside the same
system call and outside the lock. That one now waits for the commit, and carries its error if there is one. The program learns nothing sooner than it did.

`CREATE`'s answer needs an inode number, and ours come from the place of the create in the log. So each entry now has two numbers. The second belongs to the
mount that made the file, for one later file. A create that has no number in hand goes the old way and gains one, so a mount soon has as many as it has threads,
and no message is spent on them.

**What could go wrong, and why it does not.**

- *Another thread finds the unborn file.* Its name has no lifetime, so the kernel asks, and that lookup waits.
- *The name was taken.* `open` gets `EEXIST`, and the kernel is left with a name for an inode that does not exist. That is the state after another node's
  unlink, which it handles all day.
- *Some kernel skips the check.* Then we would acknowledge too early. So a mount first watches an ordinary create, and overlaps none until it has seen
  that thread's `GETATTR` come from `fuse_permission` inside `open`. Callers in the kernel, such as an NFS server, are never overlapped.
- *The daemon crashes in between.* The successor answers the `GETATTR` from the shard, after the old session's fence. If the file is not there the answer is
  `ESTALE`, and the kernel starts the `open` again.
- *The lock was hiding something.* It was. A mount patches its cached listing when its own change is the only one since. With a listing fetched between two overlapping
  creates, the first one's answer would have passed for the second's. We found that by reading, and a listing is no longer patched while changes overlap.
  Half of the simulator's creates now let go of the lock.

**When.** Only with `O_EXCL`, in a directory that other nodes are changing, and when another thread of the mount has created there within 10 ms. So a lone
renderer never takes this path. Without `O_EXCL` a taken name must be opened instead, and by then the only way back is `ESTALE`, which the kernel forgives once
in each call: rarely, a program would see it. We would rather be slower. It also needs root and Linux 6.16, to see what the caller is doing.

## Figures

`hotdir` on eight nodes with four threads each, from 1,000 entries, for 3 s, on 14 cores of a machine that was doing much else. Its host
took 5 to 13% of the time, and an hour earlier everything ran twice as fast, so only the ratios mean anything. The columns alternated. No peer ran, and no answer was wrong.

| | before this and [the leader's savings](a-leaders-cost.md) | with those only | with both |
|---|---|---|---|
| creates/s | 962, 1,006, 1,221 | 906, 989, 1,163 | **1,402, 1,732, 2,057** |
| CPU in all daemons, ms a file | 3.4, 3.3, 3.1 | 3.4, 3.3, 3.1 | **2.7, 2.5, 2.3** |
| creates/s in a set with more uneven theft | 1,089, 559, 1,019 | 1,541, 1,448, 730 | 1,849, 1,428, 1,117 |
| creates/s an hour earlier, on a first version | 2,063 | | 2,794, 3,098 |

From 90 to 99% of the creates overlapped. We expected three times the rate, and got about 1.6: the leader's thread was already nearly full, and now it is the limit.
With the cluster on a RAM disk the best run made 4,500 a second, with that thread 90% busy.

**The floor.** A file is eight FUSE requests and two commits, one after another. At 50 µs and 1 ms, 32 threads would make 13,000 a second. Our best on the
disk, 3,400, is a quarter of that, and **the target of twice MooseFS is not shown to be met**.

**Under faults.** For 75 s, six threads on each of seven mounts raced for shared names and made their own, while every daemon was restarted in place, the directory's
leader was paused and later killed, and two more daemons were killed under their mounts. Of 34,806 creates that succeeded, 25,605 overlapped. No name had two winners, no file was
missing or wrong, the only six errors were on the three killed nodes, and `fsck` was clean. That was one run, by hand. `coherence/busy.rs` has the race without the faults.
