# record-3: a writer that was paused overwrites a running program (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Node A had an executable open for writing, and was paused for 5 s. Node B started the program. A then wrote on, and the program died of `SIGTRAP`.

**Cause,** by reading. The leader counts a silent mount as not writing (`shard/src/leader/programs.rs`), and that mount keeps its descriptor.

**Fix to try.** After a revocation, have a mount ask again before its next write to a file with an `x` bit, and refuse the write if the program runs.

**Test,** which is expected to fail: `a_program_that_starts_while_its_writers_node_is_paused_is_not_overwritten`, in the suite `small_print`.
