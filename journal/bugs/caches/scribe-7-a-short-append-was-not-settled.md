# scribe-7: an append that a quota had cut short was not settled

**Found by** an outside tester (a model). 0.3.1 does the same.

**How it showed.** Only the first megabyte of an append fitted a quota. After it had returned that count, another node's lone append left a position of 6, not 1,048,534, in 9 rounds of 10.

**Cause.** A piece that is sure of a sequel leaves the settling to that (`sync_piece`). The sequel was refused before it got so far.

**Fix.** A write that is refused for room first settles what is left, if another node appends to the file or has it mapped (`fuse/src/ops/write.rs`).
Other errors do not, since they come from a lost lease or an outage, in which the settling would only wait as long again.

**Test.** `calls`: `appends::another_node_knows_the_end_of_an_append_that_a_quota_has_cut_short`.
