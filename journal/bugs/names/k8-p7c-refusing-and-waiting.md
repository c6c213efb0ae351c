# K8+a and P7c: refusing a move, and waiting for a lease (both tried, and removed)

**The problem.** `getcwd` is old [behind a kept lock](../caches/k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept), and on a node that is out of touch. So is [a file's owner](../security/p7c-new-owner-is-refused.md) there.
A reviewer of the design (a model) proposed a cure for each. Both were built, and run once on five nodes of a busy machine.

## Prepare before the commit

The commit is "Try refusing a move for which a mount cannot get its kernel's locks". At the notice, a mount where somebody works in the directory takes the move's locks once. Unless all answer in 2 s, the rename gives `EBUSY`, with no effect.

Of the 17 `jams` tests, six failed:

- Three, because a slow listing on another node now failed a legal rename. In two of them, today's code gives the right path and no error.
- Three, because two movers each had the locks that the other's notice waited for. The reviewer's single turn for all moves should cure those, and was not built. It would not cure the first three.

With a stopped daemon the path was still old. A lock can also be taken just after the probe. So any reader could fail other nodes' renames, and the bug would only be rarer.

## Wait for the lease

The commit is "Try waiting a whole lease for a mount that misses a push". One daemon was stopped while another node moved a directory in which a program worked there.

| Stopped for | Design | The rename took | Then `getcwd` was | An unrelated file's move on the mover's node took |
|---|---|---|---|---|
| 7 s | today's | 2.1 s | old | 1.7 s |
| 7 s | waiting | 7.5 s | right | 7.0 s |
| 16 s | today's | 2.3 s | old | 1.9 s |
| 16 s | waiting | 10.0 s | old | 9.5 s |

It cures lapses that are shorter than a lease. But the mover has its kernel's lock on all moves meanwhile, so other files wait as long, which breaks promise 5.
The tests of both bugs keep the daemon stopped for the whole call, and both still failed.

## Wait for the lease before the commit

The commit is "Try waiting a lease for a silent mount before a move, with no locks". A first try asked each mount that may have the directory to answer. If one took over 1 s, the rename was sent back, and waited for it in its second walk. One run:

| Stopped for | A program worked there | The rename took | Then `getcwd` was | An unrelated file's move took |
|---|---|---|---|---|
| 7 s | yes | 7.1 s, against 2.2 today | right | 0.1 s |
| 16 s | yes | 9.7 s, against 2.4 | old | 0.1 s |
| 16 s | no, it had only been examined | 10.0 s, against 2.2 | | 0.7 s |

So other moves no longer wait. But the last row breaks promise 5, and any mount may have a directory from before the leader's term. `places::a_working_directorys_path_is_not_old_*` still failed, since a working directory outlives the lease.

## Not tried

- Waiting only for mounts that have reported a program in the directory. That would mend the last row above, and not the second. A `chown` has only its own inode's lock, so it could wait likewise for a mount that has the file open.
- Freezing the programs that work there. A path is not data, so that would do more harm than it prevents.
