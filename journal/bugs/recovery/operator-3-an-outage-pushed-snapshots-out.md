# operator-3: an outage pushed the whole snapshots out

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

Three disks of a shard were destroyed, and `recover` ran six periods of the schedule later. All four snapshots from before had been dropped, for ones that gave `ESTALE` on that shard. By default that takes two hours for the recent ones.

## Cause

The schedule waited only from `recover` on. A shard that is down logs no snapshot, and once refounded it takes up none that it has missed, but the schedule counted those like any other.

## Fix

The schedule takes and drops nothing while any shard lacks a working leader or a majority of working voters (`is_any_shard_down`). It works at every level.

The council takes 2 s to miss a node. A snapshot that is taken in that time can still be void, and takes the place of the oldest recent one.

| Option | Why it lost |
|---|---|
| Ask each shard with `AwaitSnapshot` | It recalls tokens from mounts, and 0.4.0 takes it only from an operator. |
| Go on taking, and only stop dropping | The void ones would push the others out after the repair. |

## Cost and test

While one shard is down, the rest of the tree gets no scheduled snapshots either.

`recoveries::snapshots::the_schedule_keeps_its_snapshots_while_a_shard_is_down`, in the simulator.
