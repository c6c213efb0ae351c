# A round of the planner unseated every leader of the council

**Who found it.** An engineer (a model), [at 1,000 nodes](../../measurements/overload-at-full-size.md#restarting-all), after all had been stopped and most started again.

**How it showed.** The council changed its leader every 6 to 7 s, 25 times, until the cluster was taken down. Killing and restarting every node did not end it.
Each leader logged that its thread had stalled for 1.3 to 2.6 s, about 5 s into its term. The mounts went on working, but nothing that the planner decides was logged.

**Cause.** Balancing begins after 5 s of calm. `even_out_leaders` then searches, for each node that leads few shards, for a chain of handovers from one that leads two more.
It goes on while any node led two more *when the round began*. So once the one node with three shards had been relieved, every node with one searched the whole cluster in vain.
The leader was deposed before it had logged the plan, so its successor found the same map.

**Wrong guess.** [An earlier entry](the-council-of-1000-nodes.md#what-the-real-logs-show) cleared the planner, since a round took 24 to 83 ms when timed alone. Probably no node led three shards there.
That run's 48 terms after two nodes had returned may have been this bug. Its leaders did not log their stalls.

**Fix.** The nodes that a search has reached in vain are left out of the round's later searches. The plans are the same as before.

**Test.** `plan::tests::relieving_one_busy_leader_does_not_have_every_node_search_the_cluster`, in `council`. Among 200 nodes the searches reached 39,206 without the fix, and must reach under 1,000.

**Left.** The planner still runs on the leader's thread, in one step.
