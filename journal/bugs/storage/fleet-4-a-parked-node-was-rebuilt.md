# FLEET-4: `evict --dead` now and then had a parked node rebuilt

**Found by** a tester (a model), on 0.4.0.

**Seen.** About one call in twenty moved all of a parked node's trios, just after the command had said that nothing would be rebuilt.

**Cause.** The command raised the node's absence to a minute, and only the next tick zeroed it for a node in maintenance. A round of the planner could fall in between.

**Fix.** `Roster::absence` gives zero for a node in maintenance, whatever has been counted. So no writer of that counter needs to know the rule. It costs nothing.

**Test.** `a_parked_node_that_is_declared_dead_is_not_rebuilt`.
