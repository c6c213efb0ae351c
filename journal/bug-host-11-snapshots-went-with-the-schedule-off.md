# host-11: full disks dropped snapshots though the schedule was off

**Found by** an outside tester of the programs around BatonFS (a model).

**Seen.** After an accident, the runbook's first step is `baton snapshot schedule --off`. A job then filled the cluster, and every snapshot was dropped, with the only copy of the deleted file.

**Cause.** Only taking and ageing looked at the switch. Dropping for room did not.

**Fix.** While the schedule is off, the council drops nothing.

**Cost.** A full cluster then stays full until snapshots are deleted, or the schedule is turned on.

**What is left.** With the schedule on, filling the cluster still drops the scheduled snapshots. A floor of recent ones was considered, and not built. Any one snapshot has all the old files,
so deleting those would free nothing, and the manual promises that a full cluster can delete and recover. A floor that gave way to deletions would give way at once on a working farm.

**Test.** `full_disks_cost_no_snapshot_while_the_schedule_is_off`.
