# A cluster that had grown never evened out, if the council changed its leader

**How it showed.** `healing`'s `five_nodes_grow_to_forty_under_load_and_even_out` failed once in CI: not even after 300 s. The nodes' logs show why.
Four seconds after the first new node, the council's leader was marked slow and handed over. Its successor added the remaining trios, evened out replicas and leaders, and then planned nothing for five minutes.

**Cause.** A skew of under half a percent of the disk is [evened out only after growth](../../decisions/failover/evening-out.md). That the cluster had grown was known only to the leader that had seen the count of nodes rise,
and it looked only in calm rounds. A successor guessed from moves in progress, and none had begun. Slow marks, which are new in 0.4.0, made a handover likely at just that moment.
The knowledge was also used up by the first round that found no move to make.

**Fix.** The leader looks in every round, and logs `Step::Growth` with the newcomers' first trios. That stays in the council's state until every node has reported and the data is even, or nothing has helped for 300 rounds.
Below level 9 it is still only in memory.

| Option | Why not |
|---|---|
| Every new leader assumes growth | A node that is back within a minute would cost copying, if it had led |
| Infer growth from a node that is far below the mean | A leader that takes over halfway finds none, and stops at about 15% |

**Wrong guess.** That a slow mark kept a node from leading its shard for 320 s. The one mark ended after 14 s.

**Test.** `growth_is_evened_out_whenever_the_councils_leader_changes`, of the planner, replaces the leader at five points of the growth.
