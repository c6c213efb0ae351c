# operator-1: after a restore, a gateway served the directory that had been moved aside

**Fixed.** Found by a tester (a model), in 0.4.0.

**How it showed.** The operator moved `/show` aside and restored it, as the runbook says. The gateway went on reading and saving in the old one, which was later deleted.

**Cause.** The exported path was resolved once, for the mount's whole life.

**Fix.** It is resolved at each check of a directory, and for each handle that the kernel lacks. The gateway gives `ESTALE` while the path leads nowhere, and then serves what is there. The old tree's directories are stale.

**Test.** `export`: `handles::a_gateway_serves_the_directory_that_has_the_exported_path`.

**Cost.** Each such check looks the path's names up, from the cache while the node has their tokens. An export of `/` pays nothing. NFS clients must mount the new directory, since its inode number differs.

**Not done.** As with any directory that is moved out, a client can use the old files whose names it has cached, for up to 60 s. A new mount would end that, but needs a new keeper, and uncovers the mount point for a moment.

## porch-2: the keeper could not open the mount point

A tester (a model) found this and the next, before any release had them. The fix above caused both.

**How it showed.** While the exported path led nowhere, `fstat` and `F_SETLK` of an open file that the farm had changed gave `EIO`, and the lock stayed held until the file was closed. An NFS client's lock hung.

**Cause.** The keeper refreshes a file by its handle, and for that opens the mount point, which gave `ESTALE`. A lock's refresh comes after the grant.

**Fix.** The keeper alone is then shown a directory that only root may enter. The old directory's attributes would not do, since it may have been removed. A descriptor that the keeper held would keep the mount busy.

**Test.** `export`: `handles::an_open_file_outlasts_its_exported_directory`.

**Not done.** A lock still stays with its owner if its refresh fails for another reason, such as the keeper's death. The refresh would have to be part of the grant, which a handover cannot yet interrupt.

## porch-3: a changed generation

**How it showed.** An open file was moved into the new exported directory and looked up. Its descriptor gave `EIO` from then on.

**Cause.** Generations were a hash of the present exported directory, and the kernel marks an inode bad when a lookup gives another. The keeper also named the old tree's open files by the wrong generation, and took them for gone.

**Fix.** Generations depend on the directory that was mounted, for the mount's whole life, as in 0.4.0.

**Test.** `export`: `handles::an_open_file_can_be_moved_into_the_new_exported_directory`.

**Cost.** A mount made after the restore gives other handles than one made before, so the next stop, or a failover between the two, gives clients `ESTALE`. `handles::handles_from_a_new_exported_directory_outlast_the_mount` shows that, and is expected to fail.
A hash of the path would end it, but would change every handle at the upgrade. Keeping each inode's first generation takes a record of every inode that the kernel has, which would have to outlast a crash.
