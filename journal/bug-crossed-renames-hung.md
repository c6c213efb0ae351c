# Crossed: renames and an unlink on two nodes hung for over a minute (open)

**Found by** the fault trial `two_nodes_return_with_older_disks`, once (`BATON_SEED=7788330992399934519`).

**How it showed.** Three seconds after two nodes had come back, an exchange of two names on one node and an unlink of one of them on another hung. Both mounts logged a wait for their kernels to make way for another node's change.
One call gave up on its shard after 75 s. No answer was wrong.

**Cause,** which is a guess. A file's rename now [waits for a push](bug-names-6-an-open-files-old-path.md) to the mounts that have it open. That needs a directory's lock there, whose holder may be waiting for the rename, and the wait had no bound.

**Change.** Such a push is given up after `PUSH_LIMIT`, like a new owner's. `/proc` can then show the old path. The hang has not been reproduced, so it is not known to be cured, and there is no test.
