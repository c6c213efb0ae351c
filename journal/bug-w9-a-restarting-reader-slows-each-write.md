# W9: a node that keeps restarting holds up each write to a file that it has open (open)

Found by a tester of the core.

**How it shows.** Thirty programs on healthy nodes took turns at a locked counter. Another node, which only read that file, was killed and started once a second. Each turn took 1.1 to 1.4 s, and the lock's queue added them up:
the longest wait was 40.6 s, against 1.9 s for one restart. No call failed, and nothing was wrong or lost.

**Cause.** Each life gets a window of 2 s, opens the file and dies. The next write must wait that window out, and by then the next life has the file open. It is what [W4](bug-w4-a-restarting-node-keeps-its-locks.md) left.

**What might mend it.** The council could make a node wait for its next session if its last few have each ended within seconds. That was not tried. Until then, stop a node that keeps crashing.

**Test.** `half_alive::nor_does_it_hold_up_each_turn_at_a_file_that_it_only_reads`, in the simulator, is expected to fail. Thirty turns take 87 s there.
