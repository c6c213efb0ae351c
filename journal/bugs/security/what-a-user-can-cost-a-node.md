# A user's requests cost a node too much

**Found by** a developer (a model), who tried each thing that a user can reach after [`du` had filled a node](../commands/connectors-4-du-filled-the-node.md).
The figures are of one run each, with five nodes of a development build on three cores. Memory is the daemon's peak, from about 55 MiB. No cap was set.

| Request | Showed | Cause | Fix |
|---|---|---|---|
| 10,000 open listings of a snapshot's directory | 1,090 MiB | Each handle kept a page of 256 names. | 128 pages are kept in all. |
| Reading many files of snapshots | None was ever let go. | `cached_files` bound only the live tree. | The kernel is asked to prune, oldest first. |
| `top`, with 48 busy files 3,000 directories deep | 10.6 s, 184 MiB | A request and a copy of the path for each level. | Names are joined once, and `top` stops at 64 levels. |
| The web page, with the same files | 8.4 s, 6 s of CPU | The same. | The same. |
| 30 clients that fetch the page's figures | 1,200 rounds a second of all shards and mounts | Each request made its own. | Requests share the next round, of two a second. |
| 70 idle connections | `/health` took 20 s. | Each had one of 32 places for 10 s. | After 0.2 s an idle one gives way to one that waits. |

`status` took 60 ms. `explain` took 74 ms for 4,222 locks, and 1.3 s at that depth. A flood of `/metrics` took no memory.

`POSIX_FADV_WILLNEED` on 600 MiB of a snapshot took 496 MiB, but half of that was the read cache. With a small cache, 384 MiB took 151 and 225.
Serving only 32 MiB at a time made that 131 and 139. It was left out, since reads that wait for an absent store would then hold up all others.

A cache of the page's figures would have spared visitors the wait, but could show a state from before their request.

## A directory that contains itself

A diff or a restore of such a snapshot did not end. Only damage can make one: the test uses the repair's own command.
Both now carry one ancestor down each path, as in Brent's method, and stop with an error. A set of all directories would also have refused one that merely has two names.

## What is left

- Only the kernel's limit of 8,192 requests bounds a snapshot's read-ahead.
- Before Linux 6.18 the kernel cannot be asked to prune.
- A user who keeps the listener's whole backlog full still delays `/health`, by 0.2 s for each 32 connections.

**Cost.** A page or a scrape of the cluster can take a second longer. Beyond 128 listings at once, pages are fetched again.

**Tests.** `web::*` and `busy_files_deep_in_a_tree_*` in `guards`, `many_open_directories_*` and `a_mount_of_snapshots_keeps_*` in `snapshots`, and the simulator's `a_directory_that_contains_itself_*`. Each failed before.
