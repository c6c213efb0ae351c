# census-1: in a full cluster, no leader could give its shards up

**Found by** an outside tester of full disks (a model), on five nodes with disks of 128 MiB.

**How it showed.** The cluster was full of small files, and one leader's disk hung. Unlinks on healthy nodes waited for as long as the disk did, or gave `EIO` after 75 s.
Meanwhile `baton status` exited with 3 and called the data safe. With no fault at all, `baton maintenance` of a leader failed.

**Cause.** A node that is down to its reserve is cramped, and refused every offer of the lead. In such a cluster all nodes are cramped.
A leader with a hung disk still sends heartbeats, so there was no election either. The verdict of `status` counted voters and copies, but not leaders.

**Fix.** A cramped node that still follows its groups accepts the lead from a node that the map shows as not serving (`accepts` in `shard/src/role.rs`).
The verdict is "unavailable" once a shard's leader has been silent for 30 s and has no successor.

| Option | Why not |
|---|---|
| Accept every urgent offer | A cramped leader's offers are all urgent, so shards would go round for ever. Each new term voids their tokens. |
| Say in the offer why the leader must go | It changes a message, and the map already tells of silence, maintenance and drains. |
| Call any shard without a leader unavailable | Every election would give the exit status 4 and an alert. |

These were judged by reading, and not built.

**What is left.** A node that is stopped or reloaded in such a cluster, without maintenance, still finds no heir, so its shards hold elections as after a crash.
In the first 30 s, and for a shard that has never had a leader, only the advice of `status` says that shards are without one.

**Tests.** Each failed before the fix. In the simulator's `full_disks`: `a_leader_whose_disk_hangs_in_a_full_cluster_gives_its_shards_up` and
`a_leader_in_maintenance_in_a_full_cluster_gives_its_shards_up_and_they_stay_put`. In `half_alive`: `a_shard_that_such_a_node_cannot_give_up_counts_as_unavailable`.
