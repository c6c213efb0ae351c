# gateway-3: an NFS client that had lost its lock could write once anybody else opened the file

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** After a pause or a crash of the gateway, another program opened the file with `O_WRONLY`. The old holder's `write` and `fsync` then succeeded, over the new holder's data.

**Cause.** The server writes through the `O_WRONLY` file if it has one, whoever opened it. That handle was new, and so had not failed.

**Fix.** A gateway that has a new session [fences the server](../../decisions/design/fencing-the-nfs-server.md), so no handle and no lock of the server's outlasts a session.

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`, in `is_lost`. The other program can now write, as it could not when it shared the holder's handle.
