# One count of copies

**The problem.** Five places counted copies and voters: the status, the refusal of maintenance, the planner's rule for parked nodes, the wait of `baton park`, and its closing sentence. Each overlooked something else.
Testers (models) found [false promises](../../bugs/storage/fleet-1-parking-stalled-a-rebuild.md) in four of them within a day, and one lost saved files.

**The decision.** `council/src/margin.rs` is one pure count. It takes the map, what is known of the copies and voters, and the nodes that are about to stop.
It gives the failures survived without an outage and without loss, the stopping nodes that cannot be spared, and the nodes that are awaited. Only the knowledge differs between callers:

| Caller | Knowledge |
|---|---|
| `status`, `/health`, the alerts, the refusal of maintenance | the leader's roster |
| the wait of `baton park` | a status, in which any doubt of a node counts against all its trios, and any unproven vote against every group |
| its dry run and its first refusal | the map as it will be after all moves, taken to be sound |

| Option | Why not |
|---|---|
| A request that has the leader count for `park` | It would need level 10, and parking must work during the upgrade from 0.4.0 |
| Give the log's rule for maintenance the same count | Replicas do not have the roster, and entries of released levels must replay alike. That rule stays, as a second guard |
| The planner calls it too | The planner decides for each member, and not for the worst trio. It shares two rules with the forecast instead: who gives up a copy, and that maintenance excuses only whole copies |

A holder that is leaving goes as soon as the last member is complete. So a trio never counts for more than its members that stay, unless an incoming member is silent.

**How it is tested.** `sim/tests/cluster/claims.rs` parks nodes during a rebuild, a refill and another node's maintenance. It then cuts off as many of the most needed nodes as was promised, later destroys the two most needed disks, and reads every file back each time.
