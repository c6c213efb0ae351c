# gateway-8: an NFS client's read of a file that the farm had shortened never returned

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** With Linux 6.12 on the gateway, the client sent the read 470 times in a minute.

**Cause.** A short read is sent back, in the hope that the next try fetches the size. For a file's owner it does not.

**Fix.** After that answer, the keeper brings the kernel the size.

**Test.** `packaging/tests/nfs-clients-go-on-through-another-gateway.test`.
