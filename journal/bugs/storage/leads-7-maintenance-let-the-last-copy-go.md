# leads-7: `maintenance` let the only whole copy go

**Found by** a tester (a model), on 0.4.0.

**Seen.** Two nodes had lost their chunks and were refilling. `baton maintenance` said that the third may be stopped, and 9 to 13 of 120 files then gave `EIO`.

**Cause.** The refusal was decided from the log, which calls a depleted member complete. Only the leader's roster knows who vouches.
There was a second way in: a node that was in maintenance already was approved with no check at all.

**Fix.** The leader asks [the margin](../../decisions/failover/one-count-of-copies.md) before it proposes the standing, and also when the node has it already.
The command asks once more just before it prints its approval, which also catches two operators who were approved at the same moment. The log's own rule is unchanged, since old entries must replay alike.

**Cost.** A node is refused while the other holders of one of its trios are all in doubt, or its groups' other voters are on probation. The command tries for 3 s.

**Test.** `the_only_whole_copy_is_not_let_go_even_if_it_was_before`.
