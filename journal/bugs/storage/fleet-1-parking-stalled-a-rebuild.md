# FLEET-1: parking stalled a rebuild, and said that no two failures lose anything

**Found by** a tester (a model), on 0.4.0.

**Seen.** `baton park` ran while a dead node's copies were being rebuilt, and said "No two lose any". The parked node's share of the rebuild then stood still. After two more failures, 7 of 240 files were gone.

**Cause.** The sentence was printed without counting anything. And the planner replaced a member only for its absence, which a node in maintenance never has, whether or not its copy was whole.

**Fix.** `park` waits until [the margin](../../decisions/failover/one-count-of-copies.md) shows three whole, vouched copies of every trio, on disks that are running or have been let go.
Maintenance excuses a node only for the copies that it has whole. An incomplete one, or one that the store last called depleted, moves after the usual minute of silence, or after 4 s if the trio has one copy left.

**Options.** Moving a parked node's incoming copies at once throws their progress away, and gains nothing, since the command must wait for the rest of the rebuild anyway.
Returning at once with a weaker sentence would leave scripts, which read only the exit status, with the false promise.

**Cost.** During a rebuild, `park` takes as long as that does.

**What is left.** A new leader of the council does not know that a node which is off in maintenance was refilling a depleted disk. That refill waits for the node. `status` does not count the copy meanwhile.

**Tests.** `parking_during_a_rebuild_keeps_its_word`, `parking_while_a_disk_is_refilled_keeps_its_word`, `a_rebuild_goes_on_without_a_node_that_is_off_for_maintenance`.
