# gateway-5: an NFS client's direct read under a lock was old

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** With Linux 6.12 on the gateway, a counter that a client and a farm node each raised 10 times under a lock was 11.

**Cause.** Pages were dropped only when the kernel asked for attributes. For a file's owner the server skips the check of permissions that would ask, and splices from the page cache.

**Fix.** A granted lock is answered only once the gateway's pages and size are as new as the file. The size is fetched even for an unchanged file, once, since the kernel may have one from before the file's first open.

**Test.** `packaging/tests/nfs-clients-go-on-through-another-gateway.test`, and `export`: `a_rewrite_shows_though_it_keeps_the_size_and_time`.

**Cost.** A lock fetches the attributes if the node has no token for them, and waits for the keeper if the file has changed. If the keeper dies just then, a local program gets `EIO` and has the lock until it closes the file. An NFS client tries again.

**A wrong first try** waited for the keeper as the lock's last step. A reload waits for such a request, and reads no others meanwhile, so the keeper's own were never answered. The checker's run through gateways showed it at once. A granted lock is now left to the successor.
