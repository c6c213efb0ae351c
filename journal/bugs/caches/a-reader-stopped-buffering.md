# A reader on a node that once wrote a file kept other nodes from buffering

**Found** by an outside tester (a model), as a lead. No release had it.

**Cause.** A node that has written to a file [is not told](l5-fsync-left-another-nodes-writes.md#stripes-and-a-crash) of other nodes' losses, so those commit each write. That lasted until its last handle of any kind was closed, such as that of a `tail -f`.

**Fix.** It ends with the last handle that can write. The readers are then told of losses, like any others.

**Test.** `syncs::a_reader_on_a_node_that_once_wrote_lets_others_buffer_and_is_told_of_their_loss`, in the simulator's `cluster` suite.
