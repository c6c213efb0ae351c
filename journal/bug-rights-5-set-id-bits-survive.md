# rights-5: set-id bits survive two changes that clear them elsewhere (open)

An outside tester of permissions (a model) found it, by making 822 random calls both on the tree and on tmpfs. 0.3.0 has it too.

**To repeat it.** `chown(file, -1, -1)` keeps mode 6777. A truncation by a user who is not in the file's group keeps mode 2666. tmpfs clears the bits in both.

**Cause.** Not traced. The first may be the arm for no times in `set_attr_for` (`fuse/src/ops/owner.rs`).

**Not fixed yet.** The same tester twice saw `fallocate` clear the bits despite `CAP_FSETID`, and twice a `chgrp` of another's set-id file succeed with `CAP_CHOWN` alone.

**Test.** `permissions::a_chown_that_changes_nothing_clears_set_id_bits` in `guards` is expected to fail.
