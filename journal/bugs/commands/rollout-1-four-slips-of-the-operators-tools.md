# rollout-1 to rollout-4: drains, imports and backups at their edges

**Found by** an outside tester of the operator's tools (a model).

| Seen | Cause | Fix |
|---|---|---|
| rollout-1: a workstation was cut off with a shard's majority, and drained. Its lock passed on, and its later unlink was applied | As in [shards-3](../fencing-and-locks/shards-3-an-evicted-node-wrote-on.md): the removal cut its lease short | The council evicts the session first, and renews no later one of that node meanwhile |
| rollout-2: a later `import` left old bytes in a tenth of the files. Each had been written twice in one second, on a source that keeps whole seconds | The guard went by the copy's ctime, which is set after the comparison | A recently changed file is read only once its tick is over |
| rollout-3: the snapshot's server was ended during a backup, and every changed directory was deleted from the vault | rsync took the bare mount point for an empty tree | The recipe works from inside the mount, where a lost one gives `ENOTCONN` |
| rollout-4: `maintenance` and `--end` undid a drain, in silence | A node has one standing for both | Neither changes a draining node's. The first is refused until the drain is complete |

**Options** for rollout-2. Waiting a tick for every file needs no clock, but would cost a second each on Lustre. Judging by our own clock would fail if the source's is behind. So a file waits only if no later ctime has been seen on its file system.

**Cost.** Draining a node that has just gone out of touch takes up to 10 s longer.

**Tests.** The simulator's `leases::a_removed_mount_changes_nothing_though_neither_it_nor_the_shard_has_heard`; `a_catch_up_sees_a_second_change_within_the_sources_tick`;
`a_backup_that_loses_its_mount_deletes_nothing`; and `maintenance_does_not_undo_a_drain`.
