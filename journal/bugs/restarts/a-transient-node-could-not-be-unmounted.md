# Unmount: a transient node could not be unmounted

**Found by** an outside audit of the manual (a model). One page said that `umount` stops a transient node, and another that a mount is always busy.

**How it showed.** `umount` failed for a whole minute on an idle transient node.

**Cause.** A mount keeps its directories open to renew their names, unless it was started with `--mount`. `baton join` starts the service, which has no such flag.

**Fix.** A transient node keeps none open, like one from fstab. Each round of renewals then opens its directories anew. That cost was not timed.

**Test.** `transient_mounts_come_and_go_on_one_invitation_until_it_is_revoked`, which fails without the fix.
