# stores-5: a removed directory that is still in use gives `ESTALE` after ten minutes

**Found by** an outside tester of stores and collection (a model).

**How it showed.** `fstat`, a listing and `openat` of `../scene` all gave `ESTALE`, with no fault, in 2 runs of 2. On a local disk they go on working.

**To repeat it.** Open a directory on one node, remove it on another, and wait 630 s. After 90 s all three calls still work.

**Cause.** Keep-alives leave out directories (`fuse-coherence/src/node_id/pruning.rs`, used by the client's `send_keep_alives`), so the orphan is reaped.

**Fix.** Keep-alives name the directories that the kernel has, on every kernel, unless a token shows that they have a name.

**Cost.** A number for each such directory, every two minutes.

**Test.** The real thing takes eleven minutes, so the suite has only a unit test of the rule: `a_directory_is_kept_alive_on_any_kernel`. The finder's case passed once with the fix.
