# names-6: `/proc/self/fd` gives a renamed file's old path

**Found by** an outside tester of names (a model).

**How it showed.** Another node renamed a file that was open here. Its link in `/proc/self/fd` kept the old name, and read as deleted once that had been looked up.

**Cause.** The link reads the kernel's own tree. A lookup moves a directory there, but gives a file a second name, so only directories' moves are followed.

**Fix.** The renamer pushes both names to the mounts that may have the file open: its watchers, and those with its token. Each has a thread make the same rename for its kernel alone (`ops/open_paths.rs`, `moves/files.rs`). It needs level 8.

A push to every mount, as for directories, would make each rename of an old file wait for any silent node, so it was not built. The first version missed a move into a directory that the kernel had never seen.

**Cost.** Nothing if the rename's answer shows that no other mount has the file. Otherwise a round trip, and a push to each that has. With one such mount, a rename took 14 to 18 ms in a development build on a busy machine.

**Tests.** `coherence`: `places::an_open_files_path_follows_a_rename_by_another_mount`, which failed before, and the two others with `open_files` in their names.

## What is left

By reading:

- A lookup of either name between the commit and the push comes first. The kernel drops the old name for it, and cannot give a file's dropped name back.
- The renamer waits for a kept lock for 2 s, and for 10 ms if the other mount is announcing a change itself. The path then follows once the lock is free.
- A mount that is out of touch misses the push. Nor is one told that has only an `O_PATH` descriptor, or a special file. `places::a_path_descriptors_path_*` is expected to fail.

## Tried, and removed: telling every mount that has seen the file

The commit is "Try following a file's rename on every mount that has seen it". An `O_PATH` descriptor sends no request, so the push went to each mount that the shard had ever shown the file.
`places::a_path_descriptors_path_*` passed, as did the `aliases` and `open_files` tests. These figures are from one run on a loaded machine, for files that another node had only examined:

| | Today | With it |
|---|---|---|
| 40 renames | 0.13 s | 0.31 s |
| Each rename after the first, with that node stopped | under 0.01 s | 0.11 s |

It works only for the last 32,768 times that a mount met a file made in the leader's present term. For any other file it would take a push to every mount.
It also has other kernels take a directory's lock for nearly every rename in a shared directory, which is how [crossed renames](crossed-renames-hung.md) hung. We could not test that widely enough to keep it.
