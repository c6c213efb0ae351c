# W9: a node that keeps restarting held up each write to a file that it has open

Found by a tester of the core.

**How it shows.** Thirty programs on healthy nodes took turns at a locked counter. Another node, which only read that file, was killed and started once a second. Each turn took 1.1 to 1.4 s, and the lock's queue added them up:
the longest wait was 40.6 s, against 1.9 s for one restart. No call failed, and nothing was wrong or lost.

**Cause.** Each life gets a window of 2 s, opens the file and dies. The next write must wait that window out, and by then the next life has the file open. It is what [W4](w4-a-restarting-node-keeps-its-locks.md) left.

**Fix.** After three sessions in a row that each crashed within 4 s, a node that has missed a recall meanwhile must stay up for 4 s before it gets another (`council/src/leader/crash_loops.rs`). Its last session is expired at once, so its locks are not kept.
A node that dies sooner gets no session at all, and one that dies of its first calls leaves the others about 2 s in each round, in which a queue drains. A clean stop, or a longer session, ends the count.

**Not chosen.** Delaying every node that keeps crashing: `a_power_cut_at_any_write_of_a_start…` rightly failed, since a node that had held nobody up took 4 s to come back.
Giving such a node sessions without windows, as in maintenance: a mount can still ask for one. A delay that doubles: past 8 s the node's own calls would fail.

**Cost.** That node's calls wait 4 s more. The count is not logged, so each new leader of the council allows three more crashes.

**Test.** `half_alive::a_node_that_keeps_restarting_does_not_hold_up_each_turn_at_a_file_that_it_reads`, in the simulator. Thirty turns took 87 s there, and now keep within the 13 s that one failure may cost.
