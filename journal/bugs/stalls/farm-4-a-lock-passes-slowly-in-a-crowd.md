# farm-4: a lock passed among 400 nodes 17 times a second

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each holder read, wrote, synced and closed one file. On [400 nodes](../../measurements/0.4.0-at-400-nodes.md) the median wait was 20 s.

**Cause.** By a trace: a hand-over took seven round trips in a row. Four were the `fsync`'s, which asked whether others had written, and then waited while every waiter was refreshed and sent a `Stat`.

**Fix.** A mount whose handles can all write is not refreshed for a write that keeps the size. The answer to the holder's write brings the file's token, so its `fsync` asks nothing.
Three round trips are left: two for the commit, and one to the next holder. [One file that all change](../../decisions/speed/one-file-that-all-change.md) has the design and the figures.

**Cost.** One more recall in each turn, which overlaps the hand-over, and three fields and a variant at level 10.

**Left.** A holder that changes the size still waits for one refresh of each waiter, and so does any holder for each waiter that has a handle which only reads.

**Tests.** `crowds::each_raises_a_counter_under_flock` in the suite `calls`, `refreshes::a_write_in_place_shows_on_a_node_whatever_handles_come_and_go` in `mappings`, and `shared_files` in the simulator.
