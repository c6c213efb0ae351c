# data-3: an `io_uring` write in the middle of a file gives `ESTALE` (open)

**Found by** an outside tester of the data path (a model).

**How it showed.** 20 of 20 writes failed, with no race, at an offset where the file had never ended. The [departure](../docs/departures.md) allows that only exactly where this node last saw the end.

**To repeat it.** Node 1 has a file of 1,000 bytes open. Node 0 appends 1,000 bytes twice, with `fsync` and `close`. Node 1's `fstat` gives 3,000. It writes at 1,234 through `io_uring`. If node 1 made the appends, that succeeds.

**Cause.** `Ends::confirmed` (`fuse-coherence/src/size/ends.rs`) gathers earlier sizes in `former`, which becomes a whole range from the third size on, and lasts until this node's next change.
`place` (`fuse/src/ops/appends.rs`) takes any offset in it for a possible append.

**Not fixed yet.** The fix to try: after a refresh, pass the file's lock and forget `former`. Keep a set of sizes, and not a range.

**Test.** `calls`: `rings::a_ring_can_write_inside_a_file_that_another_node_has_lengthened_twice`, which is expected to fail.
