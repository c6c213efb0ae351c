# FLEET-2: `park --survive` exited with 0 though it fell short

**Found by** a tester (a model), on 0.4.0.

**Seen.** With one node off for maintenance, `--survive 1` exited with 0, and its dry run said that any one more node may fail. One more failure gave `EIO` for 9 of 200 files.

**Cause.** The planner counted only parked members against a trio's allowance. The command never compared the outcome with the request, and the dry run assumed that it would be met.

**Fix.** A running parked node also gives up a copy that it shares with a node in maintenance. The dry run and the command use one forecast: the map as it will be after all moves, counted by
[the margin](../../decisions/failover/one-count-of-copies.md). If that falls short, both fail before anything is parked, and name the nodes that are away.

**Options.** Counting nodes in maintenance also once the parked node is off would make every reboot at night start a rebuild.

**Cost.** `--survive 2` is refused while any storage node that holds something is in plain maintenance.

**Test.** `parking_beside_a_node_in_maintenance_keeps_its_word`.
