# gateway-2: an NFS client that had lost its lock could still truncate the file

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** After a pause or a crash of the gateway, the old holder's `ftruncate` emptied what the new holder had synced.

**Cause.** The gateway failed the handles of a locked file, and the server truncates through none.

**Fix.** A gateway that has a new session [fences the server](../../decisions/design/fencing-the-nfs-server.md). The client then finds its reclaim refused, and fails the holder's calls itself.

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`, in `is_lost`.

**Cost.** The error is `EBADF`, which is Linux's client's choice (`_nfs4_do_setattr`).
