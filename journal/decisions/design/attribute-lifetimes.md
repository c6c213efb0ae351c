# Attributes get their lifetimes back

**Problem.** To close [X6](../../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md) and [N1](../../bugs/names/n1-late-lookup-revives-a-name.md), attributes had been given no lifetime. A `shot` task then made 16,660 requests, of which 15,550 were `GETATTR`,
and 30,600 for a user who owns nothing. The floor is the 670 of its opens and closes, and its cold reads and writes.

## The rules

[coherence.md](../../../docs/coherence.md#lifetimes-of-attributes) states them. They came from a toy file system that changed a file and let eight threads look, for 90,000 to 177,000 rounds:

| What the daemon does | Old answers |
|---|---|
| notifies, and gives the new values a lifetime | 2,165 |
| notifies, and gives them none at first | 611 |
| forces a reply with the old values and no lifetime, and gives the new ones a lifetime | 892 |
| the same, once the new values have been told | 7 |
| **the same, once they are seen in the inode** | **0** |
| but the forced reply is discarded; but it is left out for the mount's own change | 628; 509 |

The model in `crates/models` has 42,076 states, and shows an old answer without any one of its six rules. It assumes that our own threads act on a reply within the window's margin of 100 ms,
so they ask in the real-time class. One that is late all the same is followed like any other caller.

## What the prototype got wrong

| Fault | Cause | Fix |
|---|---|---|
| `truncate` of a file with a lifetime took 2 s | The kernel discards every reply during a truncation, including the one that is to end the lifetime | The call gets `ESTALE`, and its second walk waits. Rejected: letting the truncation's own reply end it, which unmasks the old values for an instant after other nodes may have changed the file |
| Readers of an access control list made a change wait 2 s | Each of their replies came with a notification, which voided ours | They wait while a lifetime is being ended |
| Walks and reads under a lifetime were invisible to `drain_walks` and `drain_reads` | Those knew only of threads that had asked | One census of threads, if the inode has had a lifetime since the last |
| A late reply could land old values beside a newer lifetime (found by reading) | The kernel takes the reply to a create unconditionally, and no notification voids a listing that builds an inode afresh | No lifetime until the maker has moved on, and no end until the listing has landed |

We took that census to be cheap. Beside 5,000 threads on busy cores, publishing by directory renames went from 0.3 s to between 2 and 5 s. So a directory gets no lifetime for a minute after a move out of it,
and only the first move pays. A census also does for every other directory whose lifetime was over. Most of that time turned out to be [a queue of movers](../../bugs/caches/k8-timers-and-slow-moves.md#the-slow-moves).

## A suspend

The kernel's clock stands still in a suspend, and a call that it answers by itself cannot be held. The prototype had an option, with which a workstation was slow, and without which it was wrong.

| Way to act first | Verdict |
|---|---|
| The freezer | It freezes the daemon too. A thread that cannot be frozen only makes the suspend fail |
| A wakeup source | It stops only a suspender that uses `wakeup_count` |
| A delay lock of logind | `rtcwake` and a plain `echo` bypass it, and it takes D-Bus |
| **A permission mark on `/sys/power/state` and `autosleep`** | Every one of those opens the file, systemd included. It shares the gate's group |

The first three were judged from what we know of them, and not tried. The mark delays a suspend by up to 2 s. While a daemon is stopped, any `open` of those two files waits for it.
It was tested with a mock of the file and of the clocks, since this machine cannot suspend. It does not see `/dev/snapshot`, or a suspender in another network namespace, whose `sysfs` has other inodes.
So it was replaced: [the freezer can be delayed after all](../../bugs/caches/suspend-by-another-way.md).

**Left open.** While daemon and supervisor are both frozen, `fgetxattr` shows the access control list that was cached ([X3](../../../docs/departures.md)). The kernel has one cache for that and for its checks, and without it other users gain nothing. It has [since been fixed](../../bugs/caches/k11-old-access-control-list.md#it-came-back-with-lifetimes).

## What each change gains

Five nodes with their data on tmpfs, development builds, on four cores of an overloaded machine; one run each. The counts repeat. CPU times vary by a third or more, and task times showed nothing.

| Paced `shot` on two mounts, a task | Lookups, `GETATTR`s and opens | Renewer, ms | Mount's thread, ms |
|---|---|---|---|
| the rules | 663 | 29 | 126 |
| and renewal on one CPU, a page at a time | 652 | 16 | 92 |
| and renewal for 8 minutes, not 15 to 30 s | 681 | 18 | 93 |
| and one listing for a cold directory, with no look at new inodes | 652 | 18 | 97 |

Of those requests 223 are opens, about 290 lookups, and about 90 `GETATTR`s. The last two changes gain nothing in a steady `shot`. The listing leaves no request, not 64, for the other 32 files of a cold directory.

| 1,400 Zipf stats over 5,000 files, requests | The rules alone | With all changes | Which change |
|---|---|---|---|
| steady | 2 to 105 | 2 to 6 | |
| after five idle minutes | 2,791 | 3 | renewal for 8 minutes |
| steady, by a user who owns nothing | 2,100 | 5 | 1,400 are the root's own list; the rest is renewing directories' lists, which each listing makes the kernel forget |

**Renewal is still dear.** It takes 3.7% of a core for those 5,584 names in this build, now for 8 minutes after the last lookup; an idle mount took 0.35%. The floor is a listing of each of 584 directories every 1.6 s,
which we reckon at 0.5%. The rest is cache misses in six tables for each name. Not built: a prepared reply for each directory, with one token and one count of references for all its names;
and stopping when idle, with a burst at the next miss.

## An independent check

About seven minutes of runs, on five nodes with three busy mounts, found no old answer. The machine was overloaded, and every subject but the busy directory was warmed first.

| Check | Amount | Faults |
|---|---|---|
| 21 kinds of change, each followed on every mount by `stat`, reads, seeks, `sendfile`, a mapping, listings, access control lists and another user's access, against a local file system | 1,178 changes | none; pauses, isolation and reloads; one or two nodes killed |
| Readers that race a writer, and must see its last change that has returned | 5.7 million reads | the same |
| 13 probes after 8 s of warming, during a fault of their node and as it ends | 19 faults | pauses and cuts within and beyond the lease, reloads, crashes, a killed supervisor, two other nodes killed |
| Lasting absences that are filled after other changes in their directory | 4,320 probes | none |
| Names and times of a directory that three mounts change | 12,500 renames | none; nodes killed |

A change waited at most 2.3 s for a faulty node's caches. Not tried: suspends, older kernels, workstations, an upgrade from 0.2.0, and contended renames of directories.
