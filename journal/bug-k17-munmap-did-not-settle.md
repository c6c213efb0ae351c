# K17: `munmap` returned before other nodes' mappings showed the stores

Found by a tester of the mount.

**How it showed.** A program mapped a file, closed the descriptor, stored, and unmapped. A mapping on another node still had the old bytes when `munmap` had returned, in 20 tries of 20.
It caught up a moment later. A `read` was right, and nothing was lost.

**Cause.** `close` and `fsync` wait for other nodes' refreshes. `munmap` sends neither: it waits only for the write-back, and we answered that as soon as the bytes were buffered.

**Fix.** Once a descriptor that can store into the file has been closed on the node, a write-back is answered only when it has been committed and settled (`ops/mappings.rs`).

**Cost.** Each such write-back, of up to 1 MiB, waits for a commit and for the other nodes that have the file open, which takes 2 s if one has just died. It is paid even if no other node has the file open.
With the descriptor closed, `msync` of 24,576 scattered pages took 13.7 s instead of 0.84, and of 64 MiB in one piece 0.56 s (debug builds, a loaded machine, one run each).

**Test.** `mappings`: `refreshes::stores_show_in_another_nodes_mapping_once_munmap_has_returned`.

**What that left open.** A purge waits for a write-back too, and another node's refresh can be waiting for that purge. So the write-back is answered at once if the node begins to purge any file that may have stores, or a call here
has this file's lock. It has to be: the same write-back serves `munmap` and the purge, and `munmap` sends nothing after it that it waits for. Beside a third node's writes, 17 loads of 199 were still old.
The test is `refreshes::so_they_do_while_a_third_node_writes_the_file`.

**The second fix** came with [one logged owner](one-owner-of-storable-pages.md). The write-back now waits only until the other nodes have dropped their clean pages. That waits for nothing, so it needs no way out, and the test passes.
During a purge it still does not wait for its commit: the other nodes' next read recalls the write token.
