# Quotas and `baton du`

## The problem

One user could fill the cluster, so that another's save failed, and finding who had the space meant a `du` of the whole tree through a mount.
A tree's directories are spread over all shards, so no shard knows its size.

## What was built

An inode carries a *project*, which it takes from its directory with each name. `Draft::commit` compares what each inode counted as before and after, so no command needs accounting of its own.
Shards report their counts to the council's leader, which answers with the sum for the others. Only the limits are logged there. A cluster with no quota tests an empty map for each change, and sends nothing.

## Choices

Only the chosen design was built. The others lost by reasoning, not by measurement.

| Question | Chosen | Not chosen |
|---|---|---|
| Who judges? | Each leader, from its own live count and the others' last reports. | A flag in the map, for which level 6 had reserved `is_exceeded`. It takes a report, a commit and a notice to every mount, so a stream at 340 MB/s would pass a small quota many times over. It also cannot tell a write that fits from one that does not. |
| A directory moves across an edge | The rename stays atomic, and the shards recount the tree behind it. | `EXDEV`, as on XFS. `mv` would copy, and a publish by `rename` would fail. Setting a quota on a full tree needs the recount anyway. |
| Who recounts? | The shards, from logged cursors. | The command. Killing it would leave a tree half counted. |
| Recounting across shards | The child's shard is only prompted. It sights the directory itself, and logs a compare-and-set. | Sending the project. A late copy would undo a later change. |
| A hard link across an edge | `EXDEV`. | Counting the file where it was last linked: `cp -al` would drain a quota. Counting it where it was first: `ln` and `rm` would leave it charged to a tree that cannot delete it. |
| Orphans | Not counted. | Counting them until they are reaped: `rm` would make no room for a while. |
| `du` | A walk in which each shard adds up a page of one directory. | A scan of all inodes, summed by `place`. It costs the whole cluster for a small directory, `place` is only a hint for linked files, and it cannot leave out what a user may not read. |

Three details came from thinking through what programs do.

- `echo x > file` ignores the result of `close`, where a buffered write is refused. So near the limit no write token is given.
- `rm` in one directory and a write in another reach different shards. So a leader fetches fresh figures before it refuses.
- A rename is planned with the target directory's project, which may change before it commits. So `Bind` checks it, and no project changes while a transaction has a claim.

## Speed

This is one run on 148,511 empty files and directories, with five nodes of a development build sharing three cores. Larger trees have not been timed.

| `baton du` | `du -s` on a cold mount | `baton quota set`, until all is counted |
|---|---|---|
| 0.31 s | 5.8 s | 4.1 s |
