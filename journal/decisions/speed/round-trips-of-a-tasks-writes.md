# The round trips of a task's writes

**Problem.** At 2 ms round trips, the calls that end a `shot` task took over half of its 120 ms.

**Method.** Five nodes on a RAM disk, on four cores of a loaded machine, with `--round-trip-ms 2` and dev builds. A script made the task's calls on each mount in turn, with a frame of 128 KiB,
while the daemons logged every request. Times are medians of 20 tasks, and a round trip came to about 2.7 ms. A commit is two: to the leader, and to its followers.
Each column is one run, and the later build also had attribute lifetimes, so trust the counts.

| Call | Round trips before | After | Floor | ms before | After | What was needless |
|---|---|---|---|---|---|---|
| create | 3 | 2 | 2 | 10.5 | 6.9 | a recall before the answer |
| `fsync` and `close` | 3 | 3 | 3 | 10.1 | 10.3 | a second commit, in the background |
| rename | 3 | 2 | 2 | 9.6 | 7.0 | the lookup of the target |
| open the manifest | 3 | 3 | 1 | 9.4 | 8.1 | |
| append | 2 | 2 | 2 | 6.2 | 6.3 | |
| its `fsync` and `close` | 3 | 1 | 1 | 7.9 | 2.9 | [settling with mounts that had closed it](settling-a-shared-log.md) |
| unlink | 3 | 2 | 2 | 9.6 | 6.6 | the lookup of a name whose token had been recalled |
| all | 20 | 15 | 13 | 63 | 48 | |

## A busy directory is not shown to those who did not ask

The answer to a create, rename or unlink had the directory's attributes. Its times show other mounts' changes, so [all that they had kept through those was recalled first](../../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md).
The sender could not even cache them. And the recall took the other mount's token for its new frame, which it then had to look up to unlink it.

The answer now leaves the directory out if it has rivals and the sender holds its `Access` token. By itself that saved the create's round trip, but not the unlink's:
a lookup of any name recalled as much, so each lookup caused the next. A lookup shows no times, and now waits only for changes to its own name.

The trace then looked right, but the median create had hardly moved, because every other one took 12 ms and not 6. The lifetime of the directory's own name had run out,
and the lookup that confirmed it fetched the directory's attributes, with all those recalls. That lookup is now answered from the `Access` token, as a permission check already was.

Those waits had one use. A `stat` of the directory needs an instant at which nothing is left to recall, and changers that waited too made one come. So they still wait while somebody is waiting to see the directory.
Beside 24 simulated mounts that rename without a pause, a `stat` then takes 60 to 70 ms. Without that rule it took from 6 ms to over 200.

## `fsync` and then `close`

| Option | Result |
|---|---|
| Return the token 10 ms after the `close`, as before | Nobody waits, but it is three syncs for each frame, and the task's next commit can queue behind them. |
| Let the next change carry it | Not built. It guesses nothing, but needs a new field in the log, and a file with no next change still costs the commit. |
| **Return it with a new file's first `fsync`** | Chosen. A writer that goes on pays one commit, once. |

## A rename's target

The kernel looks the target up, and the shard then decides again. So that lookup can be told that the name is absent. The trouble is to tell it from the source's.

| Option | Result |
|---|---|
| Take a thread's second lookup for the target | Wrong: a source that has a lifetime is not looked up. |
| Read both paths from the caller's memory | Not built. That can block, so it takes another thread, and about as long as a round trip on a fast network. |
| **Learn the kernel stack of a target's lookup from a `RENAME` that follows one** | Built. It costs a few reads of `/proc`. |

**It was undone.** A watch on the target could miss its replacement, since the kernel took the name to be free, and no answer is traded for speed. The commit was "Rename in a busy directory without asking about the target".
The table above was measured with it, so a rename takes 3 round trips again, and the whole 16.

## What is left

The manifest's `open` asks three times: for `LOOKUP`, for the permission check, and for `OPEN`. An `Access` token for contended files would spare two. But each of those replies gives the kernel a size,
and an old one would move the end under another thread's append. Reusing one answer within a call needs proof that it is the same call, which `O_PATH` and `/proc/self/fd` make hard. Neither was built.

On the node that leads the directory or the manifest, the [promise to its successor](../failover/the-mount-that-died-with-the-leader.md) still costs a lookup and two commits, but all its requests are local.
