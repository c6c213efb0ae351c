# gateway-1: an NFS client saved into a file that the farm had removed

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** For about 3 s after a removal on the farm, a version 4.2 client's `open(O_CREAT|O_TRUNC)`, `write`, `fsync` and `close` succeeded, and no such file existed. After a save by rename it read the old text for 24 s.

**Cause.** The client opens a cached name by its handle, and counts on `ESTALE`. The gateway looked at the link count only when its kernel lacked the inode.

**Fix.** The server's `OPEN`, `GETATTR` and `SETATTR` give `ESTALE` for an inode with no links, unless the server has it open. Even then they do within `nfsd4_open`: the server shares an open file among clients, and a second open shows only as a check of permissions.

**Test.** `packaging/tests/nfs-clients-share-the-tree-with-the-farm.test`, with and without another reader of the old file.

**Cost.** The server's `SETATTR` fetches the attributes first, if the node has no token for them.

**An option that lost.** `ESTALE` for every `GETATTR` needs no look at a stack. But Linux's client puts a `GETATTR` before its `CLOSE`, so the server would have kept the file open, and its room, until the client left.
