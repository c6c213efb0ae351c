# artist-5: one node's slow clock makes `make` miss edits on every node (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** One storage node's clock was 5 s behind. On another node, `make` ignored an append to its source in 18 of 80 directories.

**Cause,** by reading. The writer dates writes (`client/src/dating.rs`), and the shard's leader dates appends, truncations and `touch` (`shard/src/leader/submit.rs`).

**Fix to try.** Date every mtime by one clock, and have `status` warn of a leader's skew.

**Test,** which is expected to fail: `newer_than::an_append_is_newer_than_its_nodes_last_write_though_the_leaders_clock_is_slow`, in the simulator.
