# Each node is in 24 trios, or up to 40 in a large cluster (trade-off 4)

**Problem.** A trio is copied whole, to one new member. So a dead node's rebuild runs on at most as many disks as it had
trios. But every distinct trio is one more way for three deaths to lose data.

**Rebuild time, measured.** `scripts/rebuild-time`: 40 real nodes (a debug build) on one busy 32-core VM, disks on tmpfs,
about 100 MiB on each. Each node's copying is capped at 1 MiB/s, which stands in for its own disk or link, so this measures
the plan's parallelism and not the copying. Three nodes are killed in turn. The time runs until the last copy is logged
as complete, and includes up to a second's wait for the planner's round.

| Trios per node | Seconds | Times one node's cap | Three random deaths share a trio: 40 nodes | 400 nodes |
|---|---|---|---|---|
| 6 | 18.8, 19.3, 17.0 | 5.2, 5.2, 5.7 | 0.8% | 0.008% |
| 12 | 9.9, 10.3, 11.0 | 10.2, 9.8, 9.5 | 1.6% | 0.015% |
| **24** | 6.5, 6.5, 5.7 | 16.2, 15.3, 18.2 | 3.2% | 0.030% |
| 48 | 6.2, 5.8, 6.3 | 15.5, 18.3, 17.5 | 6.5% | 0.060% |

The last two columns are counted, not measured: distinct trios over all sets of three nodes. A test checks that the planner's
trios at 400 nodes are all distinct. Placing each chunk at random would make both close to 100%.

**Choice.** 24. 48 (commit "Try 48 trios per node") gains nothing at 40 nodes, where some targets must take two trios, and
doubles the risk from deaths that come together, as in a power surge. At 400 nodes it should halve the rebuild, but 24 is
enough there. *A projection:* a full 4 TB node is 167 GB a trio. That is 2.2 minutes at 10 Gb/s, and under the target of 10
as long as each target sustains 280 MB/s.

**Rebuild time against cluster size**, with 24 trios and the same set-up:

| Nodes | Seconds | Times one node's cap |
|---|---|---|
| 10 | 14.9, 17.7, 22.2 (the survivors get fewer and fuller) | 6.7, 6.3, 5.7 |
| 20 | 10.5, 9.7, 10.5 | 9.5, 10.4, 10.4 |
| 40 | 6.5, 6.5, 5.7 | 16.2, 15.3, 18.2 |

It stops falling once there are more nodes than trios per node. "By the whole cluster" is therefore true only up to about
25 targets and 48 sources.

**Later: more in a large cluster.** Under load a target sustains less than 280 MB/s, and the risk falls with the square of the cluster's size.
So from 192 nodes on, a node is in one trio for every eight nodes, up to 40. At 400 nodes three random deaths share a trio 0.05% of the
time, and the map has 5,333 trios instead of 3,200. Going further would make every node's copy of the map larger for no target that we have.
No rebuild has been timed above 40 nodes; [the projection](../failover/repair-from-the-map.md) takes it to be in proportion.

**A wrong guess.** We first sent each trio to the node in the fewest trios. Three deaths in turn took 5.2, **10.5** and 5.9 s:
twice the time, as when a node that is behind the rest is handed two trios. A rebuild lasts as long as its busiest
target, so a node that is already copying now comes last, and balancing tidies up afterwards.

**Where the design falls short.** Extents name trios, so a trio cannot be split. Five nodes have only ten distinct trios, and
thirty memberships cannot be shared evenly among forty nodes. So a cluster starts with at least 60 trios, repeating the same
sets of nodes, which adds no risk until they move apart. Growth by much more than eight times will leave the old data uneven
until new data outweighs it.
