# Parking: switching idle machines off

**Problem.** Four clean shutdowns of 16 nodes made `status` say unavailable, and began a rebuild a minute later. `baton maintenance` refused the fourth, since some shard would have lost its majority.

**Choice.** A parked node is in maintenance, with one more field in the map. So leases, recovery and the wait before a rebuild treat it as they did. The planner adds two rules:
its seats move away, and a trio gives up parked members beyond an allowance. The command picks the nodes from the map, and waits until the map shows both done.

| Option | Why not |
|---|---|
| Only pick, and use plain maintenance | Four of 16 nodes hold 20 seats in 17 groups, so some group would always be one failure from stopping |
| Move seats for any node in maintenance | A reboot would then copy replicas |
| Drain them | It copies all that they hold, and back again. It is there as `--survive 2` |
| Keep two running copies by default | Free with racks, or for 20 of 400. But among 16 nodes with no racks every pair shares trios, so each night would copy data |

With three copies, two more failures leave everything in reach only if the parked nodes hold nothing. So the default states the shortfall. It is one of availability: the parked disks still count towards the three copies.

**Picking** is a search for an independent set. It is greedy, from each candidate in turn, and takes nodes of the first one's rack first among equals.
In the planner's model it finds 4 of 16 in four racks, 40 of 400 in ten racks, and 20 of 400 with no racks, that share no trio. For 4 of 16 with no racks it finds a set that holds no whole trio.

On 16 real processes with no racks and 100 MiB of files, `baton park 4` took 2.9 s and copied nothing. With the four killed, `status` said at risk; `--survive 1` then copied about 4% of what the cluster stored.

**One thing had to change beside it.** The planner takes silence of a third of the nodes for an outage, and then does not hurry to repair last copies. Parked nodes no longer count there.

**Not done.** The seeded operators of the simulator do not park, since a new move would change every recorded seed. `healing::parking` has a blackout, further deaths, and deaths in the middle of it.
