# data-3: an `io_uring` write in the middle of a file gives `ESTALE`

**Found by** an outside tester of the data path (a model).

**How it showed.** 20 of 20 writes failed, with no race, at an offset where the file had never ended. The manual allowed that only exactly where this node last saw the end.

**To repeat it.** Node 1 has a file of 1,000 bytes open. Node 0 appends 1,000 bytes twice, with `fsync` and `close`. Node 1's `fstat` gives 3,000. It writes at 1,234 through `io_uring`. If node 1 made the appends, that succeeds.

**Cause.** `Ends::confirmed` (`fuse-coherence/src/size/ends.rs`) gathers earlier sizes in `former`, which becomes a whole range from the third size on, and lasts until this node's next change.
`place` (`fuse/src/ops/appends.rs`) takes any offset in it for a possible append.

**Fix.** The daemon now [sees a ring's flags](k5-flags-of-one-write.md#the-flags-of-a-ring), so it need not guess. A set of former sizes would have mended only this form.
Writes through the page cache, before Linux 6.6, are still judged by the range.

**Test.** `calls`: `rings::a_ring_can_write_inside_a_file_that_another_node_has_lengthened_twice`, which failed before.
