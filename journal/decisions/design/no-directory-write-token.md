# Trade-off 1: changes to a directory go to the leader; no token for it moves

**Problem.** Every task creates, renames and unlinks a file in one shared directory. The classic design (GPFS, Frangipani)
passes a write token for the directory from node to node. Ours has the shard's leader carry out each change, and commits
many together.

**What a moving token can buy here.** Less than usual. A create must be on three disks before it returns (I1), so even the
holder cannot make it locally. What the holder gains is that it answers the kernel's `GETATTR`s for the directory from its own
cache, two round trips a create. What it costs is that changes from different nodes cannot share a commit, and that each
must first recall the token.

**Both were built.** The moving token is the commit "Pass a directory's token to whoever changes it, one change at a time",
which the next commit removes. Eight nodes on one quiet 32-core machine, alternately, three runs each, in the order run:

| Load | changes go to the leader | the token moves |
|---|---|---|
| `hotdir`, 8 mounts, creates/s | **1,881, 2,120, 2,020** | 717, 818, 849 |
| its p99, ms | **32, 29, 29** | 61, 58, 50 |
| `hotdir`, 1 mount, creates/s | 606, 629, 758 | 606, 663, 729 |
| `render --fsync` over 500 files, tasks/s | **302, 391, 429** | 234, 251, 225 |

**Choice.** The leader. The moving token is capped at one change for each commit and recall, however many nodes there are, and
it wins nothing for a lone writer: there [the sender keeps its tokens](../correctness/tokens-through-own-changes.md) anyway, so we already
have the classic design's good case.

**What is left.** With eight mounts a create takes 4 ms, against 1.5 ms alone. The kernel makes one create at a time in a
directory, and in a busy one each is preceded by two `GETATTR`s and a `LOOKUP` that go to the leader.
[Those have since gone](../speed/busy-directories.md).

**A wrong guess on the way.** At first a busy directory gave out no tokens at all, not even for entries that nobody was
touching. `ls -l` of 5,000 entries that were being added to then cost two round trips an entry, and ran at a quarter of
MooseFS's rate. Now a page of entries is always granted, and so is the directory itself to a session that asks a dozen times
between two changes.
