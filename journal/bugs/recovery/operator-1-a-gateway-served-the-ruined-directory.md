# operator-1: after a restore, a gateway served the directory that had been moved aside

**Fixed.** Found by a tester (a model), in 0.4.0.

**How it showed.** The operator moved `/show` aside and restored it, as the runbook says. The gateway went on reading and saving in the old one, which was later deleted.

**Cause.** The exported path was resolved once, for the mount's whole life.

**Fix.** It is resolved at each check of a directory, and for each handle that the kernel lacks. The gateway gives `ESTALE` while the path leads nowhere, and then serves what is there. The old tree's directories are stale.

**Test.** `export`: `handles::a_gateway_serves_the_directory_that_has_the_exported_path`.

**Cost.** Each such check looks the path's names up, from the cache while the node has their tokens. An export of `/` pays nothing. NFS clients must mount the new directory, since its inode number differs.

**Not done.** As with any directory that is moved out, a client can use the old files whose names it has cached, for up to 60 s. A new mount would end that, but needs a new keeper, and uncovers the mount point for a moment.
