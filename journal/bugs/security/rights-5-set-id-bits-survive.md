# rights-5: set-id bits survive two changes that clear them elsewhere

An outside tester of permissions (a model) found it, by making 822 random calls both on the tree and on tmpfs. 0.3.0 has it too.

**To repeat it.** `chown(file, -1, -1)` keeps mode 6777. A truncation by a user who is not in the file's group keeps mode 2666. tmpfs clears the bits in both.

The same tester saw `fallocate` clear the bits despite `CAP_FSETID`, and a `chgrp` of another's set-id file succeed with `CAP_CHOWN` alone.

**Cause.** With `HANDLE_KILLPRIV_V2`, `fuse_setattr` leaves all of this to the daemon, and says only part of it. `chown(-1, -1)` comes as an empty `SETATTR`, and no request says whether the caller is in the file's group.

**Fix.** The daemon applies Linux's rules (`ops/owner.rs`). The caller's stack tells that `chown` from the empty request that comes before some writes.

**Cost.** A `chown` of a file, and an ordinary user's truncation, first fetch the attributes unless they are cached. `fallocate` reads `/proc`.

**Tests.** `permissions::a_chown_that_changes_nothing_clears_set_id_bits` in `guards`, and the next, which compares 144 cases with tmpfs. Both failed before.
