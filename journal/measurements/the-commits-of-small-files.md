# The commits of small files, and why no fewer will do

**Problem.** `tar x` takes 5.7 ms a file, and the target is 1.6. `render --fsync` made 107 tasks a second, where 0.3.1 had once made 185, and the target is 450.
We counted what each file and task pays, to take out whatever is serial and needless. **No commit was needless, and both targets are missed.**

## One file

Shard requests for each of 1,000 files in 110 directories, from the mount's own counter, on five nodes. The programs ran as the files' owner, who is not root.

| | Requests | A file's commits | The kernel's other requests for a file |
|---|---|---|---|
| `git checkout` | 2.38 | create; `close` | 13 |
| `tar x` | 2.54 | create; the bytes with the times | 10: 5.5 `GETATTR`, a lookup, the writes, `FLUSH` and `RELEASE` |
| `cp -a` | 3.84 | those, and the mode | 11 |
| `tar x` as root | 4.85, from an earlier count | those, and the owner | 12 |
| `rsync -a` | 6.75 | create; `fchmod`; `close`; times; `chmod`; rename | 23 |
| `chmod -R` | 1.31 | one | 5 |
| `rm -r` | 1.25 | one | 5 |

The fractions are the directories'. One on another shard than its parent takes two commits in a row to make, and then a `Stat` and a lookup.

Times are from a quiet 32-core virtual machine (AMD EPYC, Linux 6.18) with eight nodes on one disk, and a ninth mount. There were three alternating runs of release builds.
`tar` was `baton bench tar --threads 1 --scale 0.5`, with `--user 0` for root. "After" has [the smaller answers](#answers-that-carried-the-file), but for renames and unlinks.

| | Before | After |
|---|---|---|
| `bare`, a second | 2,311; 2,133; 2,279 | 2,058; 2,176; 2,385 |
| `commit`, a second | 1,145; 887; 1,024 | 1,116; 1,130; 974 |
| `tar x` as a user, ms a file | 3.2; 3.7; 3.3 | 3.4; 3.1; 3.5 |
| `tar x` as root | 5.4; 5.5; 5.9 | 5.6; 5.6; 6.2 |

So the 5.7 ms is root's, and a user's `tar` already makes two commits a file. Commits are about 70% of its time. Even at the speed of `bare`, its 2.4 commits and the rest would come to about 2 ms.

## Why root's cannot make two

Each of root's four calls changes something, and returns before the next is known. A change that has returned outlives its node only if it has left that node, and any two nodes only if it is on three.
So a design with fewer commits must let a `chown` or a time be lost after it has returned, and [that gave wrong answers](../bugs/security/scribe-1-3-buffered-attributes-were-lost.md). None of these was built:

| Option | Why not |
|---|---|
| Buffer them, and have the shard remember a lost token, so that a later `chmod` fails | The owner is still lost with its node, and missing from a snapshot. Nothing says when the `chmod` may succeed again. |
| Answer once the leader has the change, before its commit | The same loss then takes two failures. It would save about 0.6 ms of each call, less the wait behind its own sync. |
| Log with the create what the last file was given | After a crash nobody knows whether the calls were made. |
| Skip a `chown` or `chmod` that changes nothing | It must still move the `ctime`, which another node may have seen. It would help only root's own archives, and `rsync`'s first `fchmod`. |

What is left is the commit itself, at 2.1 times `bare`. With all replicas polling after each entry it made 1,299, 1,386 and 1,422 a second, or 1.6 times, as [it had before](../decisions/speed/staying-awake-through-a-streak.md). That is not worth its CPU to `tar`.
A trace shows no needless system call in it, and in a profile of the leader no module of ours has over 2%.
Followers could acknowledge straight to the mount, with the answer sent ahead by the leader. By [the table of hops](../decisions/speed/acknowledging-from-the-disks-thread.md#one-commit-hop-by-hop) that would save about 0.15 ms. It needs an answer, with its grants, from before the apply.

## Answers that carried the file

The count did find bytes to save. The answer to any change showed the file with its layout, and the layout of a file of up to 16 KiB is its content. So root's `tar` got each file back three times, and `rm -r` had the leaders read and send all that it removed.
A change of name or attributes now gets none, and a mount keeps the layout that it has. In the simulator, a rename of such a file went from 17,100 bytes to 699, and an unlink from 16,975 to 574. On loopback the time did not move.

## `render --fsync`

Nothing was lost. [In turns on one machine](0-4-0-beside-0-3-1.md), 0.3.1 made 108 to 114 tasks a second and 0.4.0 made 107. One older build [ranged from 102 to 350](the-tables-of-0-3-0.md#beside-its-peers).
A task puts three copies of 1 MiB on the one disk, which [sustains about 450 MB/s after a burst](../decisions/speed/acknowledging-from-the-disks-thread.md#what-stands-in-the-way-of-the-other-targets). That allows about 135 tasks a second, whatever the commits cost.

A task makes five commits (create, `fsync`, rename, append, unlink) and one chunk, in [16 round trips](../decisions/speed/round-trips-of-a-tasks-writes.md). A trace of a frame showed no step that [the earlier attempts](../decisions/speed/sending-a-frame-ahead.md) had missed.
