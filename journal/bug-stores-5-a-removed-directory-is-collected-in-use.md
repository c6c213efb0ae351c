# stores-5: a removed directory that is still in use gives `ESTALE` after ten minutes (open)

**Found by** an outside tester of stores and collection (a model).

**How it showed.** `fstat`, a listing and `openat` of `../scene` all gave `ESTALE`, with no fault, in 2 runs of 2. On a local disk they go on working.

**To repeat it.** Open a directory on one node, remove it on another, and wait 630 s. After 90 s all three calls still work.

**Cause.** Keep-alives leave out directories (`fuse-coherence/src/node_id/pruning.rs`, used by the client's `send_keep_alives`), so the orphan is reaped.

**Not fixed yet.** The fix to try: send keep-alives for removed directories that the kernel still has.

**Test.** It has none.
