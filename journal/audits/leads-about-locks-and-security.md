# The testers' leads about locks and security

Five outside testers of release 0.3.0 (models) listed what they had suspected, and had no time to try. This is what came of those about locks and security.
Each that was run had one run, on five nodes of a development build under Linux 7.3.

## Locks

| Lead | Result |
|---|---|
| A file that is full of locks refuses one that would merge them, and unlocks pass the limit | [Fixed](../bugs/fencing-and-locks/stress-1-lock-waiters-jam-their-shard.md) |
| A lock stays granted if `/run` is full, or the refresh fails | [Fixed](../bugs/fencing-and-locks/holders-11-a-failed-wait-is-granted.md) |
| A fenced descriptor with no lock works again after a second crash | It did. [Fixed](../bugs/fencing-and-locks/a-crash-revived-a-fenced-descriptor.md) |
| The daemon's copy of a descriptor keeps a `flock` after `close` | Not seen. Another node got the lock at once in 300 of 300 rounds, each after a store and a downgrade |
| A new handle inherits a closed one's ranges, by its owner number | Not run. `request_lock` now waits for releases, and moves the owner's ranges to the new handle, so a late release cannot end the new lock. The old ranges would last until that handle closes |
| 16,384 ranges leave a daemon at 490 MiB | Not seen with 5,966, which took 25 s: no daemon had over 29 MiB of its own memory. The full number was not run |
| Locks grow the state of a full cluster | Not run. [Renames did](../bugs/space-and-shortages/rebuild-2-renames-stop-a-full-cluster.md) |
| SQLite once called a sound database malformed as its node crashed | Not run again. A [false end of file](../bugs/fencing-and-locks/holders-1-a-false-end-under-a-lost-lock.md) could have caused it, and is fixed |

## Security

| Lead | Result |
|---|---|
| Setting an access control list keeps set-group-id for a non-member | It did, in 68 of 150 races with `chgrp`, and so did `chmod`. [Fixed](../bugs/security/a-race-with-chgrp-kept-set-group-id.md) |
| An `O_CREAT` that loses a race ignores `fs.protected_regular` | True by reading: the kernel checks nothing on a file that it believes it has made. `open_existing` now applies the rule. Only the rule has a test, since the setting is the whole machine's, and was 0 |
| Changes in a removed directory give other errors than `ENOENT` | `mkdir`, `open`, `symlink`, `link` and `rename` all gave root `ENOENT` |
| Idle connections keep `/health` from answering | [Fixed](../bugs/security/what-a-user-can-cost-a-node.md) |
| Open directories of a snapshot take memory without limit | [Fixed](../bugs/security/what-a-user-can-cost-a-node.md) |
| A user's `du` and `explain` call anything over 64 levels deep missing | Both worked at 80 levels |
| `explain` takes a snapshot's mount for the tree | By reading, it now refuses that mount |
| Two imports into one directory delete each other's drafts | They did, and both exited with 1. [Fixed](../bugs/commands/imports-removed-each-others-drafts.md) |
| An interrupted import leaves a directory shut | It does: the mode was 705 and the owner root, until the next run. That errs on the safe side |
| `join` deletes a transient node's keys before the inviter answers | By reading it does, but only of one that has stopped, which could not start again anyway |
