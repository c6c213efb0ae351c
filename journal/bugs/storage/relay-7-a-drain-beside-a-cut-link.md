# relay-7: `drain` does not end while one of the leaving node's links is cut (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** It had not ended after 100 s, and did not say why. It ended 2 to 5 s after the link was back.

**Cause,** by reading. Each member of a trio must answer a direct `HandOver` (`store/src/hand_over.rs`).

**Fix to try.** Relay it, and name the member that does not answer.

**Test,** which is expected to fail: `cut_links::a_drain_ends_though_one_of_the_nodes_links_is_cut`, in the simulator.
