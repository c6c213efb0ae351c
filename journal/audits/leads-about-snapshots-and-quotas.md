# Leads about snapshots and quotas

Outside testers of snapshots and of users' work (models) left these from 0.3.0. *Rerun* means once, on five real nodes.

| Lead | Result |
|---|---|
| Root reads a deleted snapshot's cached files. | Treated with [snapshots-2](../bugs/snapshots/snapshots-2-a-deleted-snapshot-under-a-new-name.md). |
| `posix_fallocate` passes a quota. | [Fixed](../bugs/space-and-shortages/quota-open-unlinked-files.md). |
| A large append at a quota leaves part of itself. | Rerun: `write` returns the short count, which is the size of the file. |
| A compaction ignores a transaction's claim. | [Fixed](../bugs/storage/a-compaction-beside-a-transaction.md). |
| A restore misses a name that is added to one of its empty directories. | True, by reading, and left. Only someone who may write there can add it, as they could just after the restore. Nothing of the snapshot's is lost. |
| Over a quota, `cp -a`, `tar x` and `gzip` report `EIO`. | Rerun: each reports only `EDQUOT`. |
| `rsync --inplace` over a quota leaves a file of the full size. | Rerun: it fails, and leaves the 8 MiB that fitted, of 20. |
| `df` on another node lags. | Rerun: still so, by 2 MiB of 6 in each of four tries. It goes by the shards' last reports, as the manual now says. No fix was tried. |
| A removed cache directory is not made again. | Rerun: `baton warm` makes it. |
| `baton cp` reads holes. | Rerun: it still did. See the commit "Let cp, rm and import take long paths and skip holes". |
| `baton rm -r`, `cp -r` and `import` fail on paths over 4,096 bytes. | See the same commit. |
| A user's `quota list` or `snapshot list` says only that `node.toml` cannot be read. | Rerun: still so. Both are root's commands. |
| A full cluster does what a quota did in user-1, -2, -4 and -7. | It did; see [user-2](../bugs/space-and-shortages/user-2-accepted-writes-are-refused-for-room.md). |
| A crash, or a child's exit, uses up the report of lost writes. | Treated with [user-1](../bugs/caches/user-1-an-exit-used-up-the-error.md). |
| Root can write in the bare `snapshots` directory during a reload. | From Linux 6.5 it is never bare then: `no_call_is_told_during_a_reload_that_a_snapshot_does_not_exist`. |
