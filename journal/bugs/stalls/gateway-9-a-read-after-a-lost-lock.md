# gateway-9: an NFS client's read after a lost lock never returned

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** With Linux 6.1, the client sent the read ten times a second, for good.

**Cause.** The `EIO` of a failed handle's `GETATTR` was taken for an outage, and turned into "try again".

**Fix.** A gateway that has a new session [fences the server](../../decisions/design/fencing-the-nfs-server.md), so the client knows of the loss, and the list of requests that have a handle is gone.

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`, in `is_lost`.
