# relay-2, relay-3: a replica that is cut from its leader never comes to vote (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A dead node's successor was cut from the shard's leader, which kept four voters for as long as the cut lasted (relay-2). A node that restarted beside such a cut stayed out too, and two deaths then stopped the shard (relay-3). `status` said that only one more node might fail, and named no link.

**Cause,** by reading. Raft's messages are not relayed. A learner is promoted, and probation ends, only once the leader has been heard (`consensus/src/membership.rs`, `consensus/src/node/probation.rs`).

**Fix to try.** Have the leader hand over to one that all members hear, or relay Raft's messages. Have `status` name the link.

**Tests,** which are expected to fail: `cut_links::a_dead_nodes_vote_is_replaced_though_its_successor_is_cut_from_the_leader`, in the simulator; `cut_links::a_node_that_restarts_beside_a_cut_link_votes_again`, in the simulator.
