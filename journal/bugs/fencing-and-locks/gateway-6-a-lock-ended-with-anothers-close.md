# gateway-6: an NFS client's read lock ended when another program closed the file

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** A client unlocked a part of its range while another program had the file open with `O_WRONLY`. After that program's `close`, a farm node could lock the rest.

**Cause.** The server unlocks through any of its open files (`find_any_file`). Each call moves the owner's locks to its handle, and they end with that.

**Fix.** When one of the server's handles is released, its locks pass to another that the server has of the file. The server ends an owner's locks itself, with a `FLUSH` (`nfs4_free_lock_stateid`).

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`.
