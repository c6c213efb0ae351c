# gateway-4: a copy went on in the old gateway after a failover

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** With Linux 6.1, a paused gateway woke after a failover, and put 91 MiB of a client's old `cp` on top of what the farm had synced since.

**Cause.** An asynchronous `COPY` runs in a kernel thread named "copy thread". Only threads named `nfsd` were turned away, and only for 2 s.

**Fix.** Every kernel thread counts as the server's, and a gateway that has a new session [fences the server](../../decisions/design/fencing-the-nfs-server.md). The server's stop ends its copies (`nfsd4_shutdown_copy`).

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`, in the part with a write and a copy that wait.
