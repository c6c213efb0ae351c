# SURGE-4: a crowd that joined made the council lose its leader again and again

**Found by** a tester (a model), on 0.4.0.

**Seen.** 2,000 simulated workstations joined together, with 10% of a core for each council thread. There were 32 leaders in a minute, and mounts that were already working gave `EIO`. No session was lost.

**Cause.** The leader sent every join's two changes to every mount, with a nudge and two renewals for each round of them. A mount that was 1,024 changes behind got the whole map.
That kept the leader from its heartbeats. Callers gave up after 0.6 s and asked again, and each new leader began by dialling them all. It is the cause of [the council of 1,000 nodes](the-council-of-1000-nodes.md) too.

**Fix.** [The other seats answer the crowd](../../decisions/speed/seats-that-answer-for-the-leader.md), and hand out the map. That entry has the figures, the costs and what lost.

**Test.** `seats::a_crowd_that_joins_slow_seats_costs_no_election_and_no_working_mount_its_session` in the simulator. With 16% of a core, the tester's case had 127 failed calls under 12 new leaders before, and none of either after.
