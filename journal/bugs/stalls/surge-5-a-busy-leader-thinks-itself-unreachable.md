# SURGE-5: a busy leader took itself for unreachable, and passed its load on

**Found by** a tester (a model), on 0.4.0.

**Seen.** Sixty mounts created files in one directory, with no cut link. Nodes logged "many mounts cannot reach this node's shards", and gave up all their shards for 60 s. With 20% of a core, the shard moved every 2.5 s.
Under heavier load a node also logged that it could not use its disk.

**Cause.** A mount's probe waited behind the leader's backlog, so the mount repeated its request through another node. A hedge that won became a lasting detour, which `shard/src/fitness.rs` counted as a cut link.
The shard role's pulse, by which its node judges the disk, waited behind the same backlog.

**Fix.** [Probes and timers go ahead of the backlog](../../decisions/failover/leaders-that-outlast-overload.md). A mount does not hedge at a late leader, and keeps no detour to one. A late leader counts no detours.

Counting no detour from a mount whose direct packets arrive was not built. That would overlook a link that is cut only towards the mount.

**Cost.** A leader that is late and also cut off from many mounts keeps its shards until it has caught up. Their detours are served first meanwhile.

**Test.** `overload::sixteen_times_a_leaders_capacity_costs_no_work_and_accuses_nobody` in the simulator, which allows no doubt and no detour.
