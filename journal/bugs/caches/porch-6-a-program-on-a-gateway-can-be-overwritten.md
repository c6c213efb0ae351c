# porch-6: the farm can overwrite a program that runs on a gateway (open)

**Found by** a tester (a model).

**Seen.** A farm node's open for writing succeeded, where a program on a usual mount gives it `ETXTBSY`. 0.4.0 does it too.

**Cause,** by reading. A gateway's client starts with `NoKernel`, which reports no use of a file (`fuse/src/export.rs`).

**Fix to try.** Report the handles that were opened to run. The NFS server has none.

**Test.** None yet.
