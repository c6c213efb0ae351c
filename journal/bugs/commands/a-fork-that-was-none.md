# A deposed leader saw a fork that was none

Found by seed 23000000360, one of the first 370 that changed releases. It had nothing to do with them.

**How it showed.** A shard's leader was paused for 1.3 s. As it woke, it said that its group had committed other entries than its disk held. All of the node's replicas stopped, and were set aside and rebuilt. No disk had failed.

**Cause.** It appended entry 87 in its old term, and then read its whole backlog in one turn. That replaced entry 87 and committed the new one, in raft-rs's memory. The next
message was checked against raft-rs's commit index, but against the terms of the stored log, which follows only at the end of the turn.

**Fix.** Both come from raft-rs's log. The first guess, a straggler from an earlier term, was wrong: those are not checked.

**Test.** `an_entry_that_was_replaced_in_the_same_turn_is_no_fork`, and the seed.
