# Undo for users

**Problem.** An artist could not get her own file back. `restore`, `snapshot list` and `quota list` needed a storage node's key, and the snapshots were mounted only where somebody had asked for that.

Only the chosen options were built, and nothing was timed.

| How a user restores | Verdict |
|---|---|
| Her node clones and grafts for her | It would share chunks. But a workstation may not make those calls, and the shards would have to judge her rights to each inode, in the snapshot and in the tree |
| The command copies from the mount of snapshots, with her own system calls (chosen) | The kernel checks every right, quotas apply, and the feed names her. The walk is that of `baton import`. The time goes by the size, and the copy is hers |

| How the snapshots come to be mounted | Verdict |
|---|---|
| Every node mounts them unless it is told not to | A `node.toml` of 0.3.1 says that leaving the setting out shows none. An upgrade would show what a `chmod` had hidden since, and a step back would leave a dead mount |
| `init` and `join` write the setting (chosen) | Every new machine has them. One that joined earlier needs a line and a reload |

A user is shown the quota of a directory that she could find and list. Homes are often in a directory that lists nothing, so she is taken to know the path of one that she owns.
