# Serving only from level 8, and a handover with types of its own

**The problem.** 0.3.1 could run at levels 6, 7 and 8. Mounts and shard leaders asked for the level in about 50 places, and most of the lower branches were bugs that level 8 had mended:
[second-6](../../bugs/restarts/second-6-a-false-end-after-a-reload.md), and forms of L5, Room, N12 and Links. Almost no test ran them, and each new fast path would have had to respect them. Yet disks of formats 5, 6 and 7 must open whole.

**The decision.** `Level::SERVED` is 8. A mount takes no session below it, and the shard role opens no replica. The council runs at any level, and its leader raises the cluster (`council/src/leader/levels.rs`).
The data needs no conversion, as ever: the raise is what `baton upgrade finish` logs.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| Refuse such disks, and send the operator through 0.3.1 | The stored data would not open in this release. |
| Each node takes level 8 from its own release, at its start | One machine with the wrong package would spread the level with its first frame, and end every older node. |
| Hold the council back too, until a roll call has found only new nodes | It needs a second protocol for agreement, with its own crashes. The log already orders the raise against each node's registration. |
| Let waiting shard replicas follow, and never lead | An old cluster would keep all its votes beside a waiting node. But elections and transfers would each need an exception, for a state that is an operator's mistake. |
| Wait for every storage node | A dead one can be retired only by a drain, which needs the shards that are waiting. |
| Raise as soon as every node speaks level 8 | One new node beside 0.3.1 would finish that upgrade unasked, and only if it happened to lead. So storage nodes that are in touch must be newer than 0.3.1. |

The price is that the council keeps its checks of levels 7 and 8, and so do the commands that ask it for snapshots, quotas and invitations. A new leader may have old followers and old mounts.

## Absent nodes

`RaiseLevel` is refused while any storage node is on record with a lower level, and a new command could not be logged: an old replica might register in time to have to apply it.
So the leader logs `DeclareLevel(node, 8)` for each silent node. That is true of any release that can come back afterwards. If the old one registers first, its real level is back, and the raise is refused.

A registration of the new release that is still on its way through the log would be overwritten with 8. On a node with no mount nothing would put that right, and `baton upgrade finish` would wait for it.
So the leader first commits an empty entry, and starts again if a registration was proposed meanwhile.

A mounted workstation of 0.3.0 holds the raise back, since it may have unsaved writes. One of 0.3.1 does not, since it can go on.

## Wrong guesses

- *A mount can ask for the level before it joins.* A removed node may call nothing but `Join`, and would never have heard of its removal. So it joins, reads the level from the answer's frame, and leaves that session unused while the level is too low. It then joins afresh: at first it kept that session, and warned of a lost lease.
- *The first tests with absent nodes would be served at once.* They ran into the wait that follows any stop of all nodes: a minute for one absent voter, and `baton carry-on` for two.
- *No handover below level 8 comes from a finished cluster.* After a crash, 0.3.1's supervisor writes the lowest level that will do, mostly 6. Such a handover says nothing of the cluster, so it is refused, and the old release stands in and then hands over at level 8.
  This release writes level 8 after a crash. The first trial of this proved nothing: the script had the file open itself, so each daemon that it forked waited in `close` until the stand-in had come.
- *A refused handover harms nothing.* The storage roles ran until the mount had refused it, for 50 ms to 2 s. With `systemctl restart` on all nodes at once, that could raise the level and shut the stand-ins out. It was found in a log, and one trial did not show it.
  On a disk below level 8 the handover is now looked at first, as it was for format 5.

## The handover's types

The handover's format is a hash of the names and fields of its types. Those were the live `Inode`, `Nodes`, `OpenFile` and others, with `#[serde(skip)]` on more than half of `Inode`'s fields, so none could be renamed or boxed.
Each crate now has frozen namesakes in `handover/frozen.rs`, and two conversions beside each live struct. The hash of level 8 did not change. `#[serde(rename)]` would have allowed renames, but no change of shape.

## The upgrade in CI

`.ci/run` rolls from 0.3.1 to this tree under a render, back, and there again. On four cores of a busy machine the trial took 173 and 179 s, of which 65 s wait for a checkpoint at the old level.
Building 0.3.1 takes 21 minutes of CPU, beside the other builds. The emulated machines count instructions for time, so they run under `nice` beside the trial.

Once, the simulator's `cluster` suite and the suite `restart` were run with new clusters founded at level 8, by a one-line change in `council/src/founding.rs`. No field of level 9 was set below it.
Besides the expected failures, only tests of level 9's own fixes, and those that name the level, failed.
