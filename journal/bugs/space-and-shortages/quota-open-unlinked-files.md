# Quota+: open unlinked files passed a quota without bound

**Found by** its author (a model), and listed in the manual. Each such file could grow to all the room that was left, and a full tree could be deleted, held open and filled again.

**Cause.** Orphans are in no logged count, so that `rm` makes room at once. A shard does not know which of them are open.

**Fix.** The leader adds the orphans that it knows to be open to its reports (`shard/src/leader/held_orphans.rs`). It learns of them from a write, or from [the census](../../decisions/failover/freeing-unlinked-files.md).
Before a refusal, it asks their holders again. So a `close` makes room at once.

`fallocate` was not judged at all, which an outside tester of snapshots (a model) noticed. It is now refused if the growth does not fit.

| Option | Why not |
|---|---|
| Count every orphan until it is reaped | `rm` would make no room for seconds, or for ten minutes beside a dead node. |
| Log which are open | A new leader's census finds them anyway. |
| Ask the holders by a census | A mount answers that only after its changes, and one of those is waiting for the answer. |

None of those was built.

## What is left

- A file is uncounted between its unlink and the census, and as long after a change of leader. The census skips files that an expired node may have open.
- [Mapped stores and directories that are moved in](quota-overshoot.md) still pass a quota.

**Cost.** While there are quotas, a read of the inode after each write. While a shard counts such a file, a question to its holder every 2 s and before each refusal under its quota, which a silent holder delays by 2 to 4 s. Nothing was timed.

**Tests.** The simulator's `held_orphans::*`, and `temporary_files_and_fallocate_*` in `quotas`. Each failed before.
