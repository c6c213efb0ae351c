# `baton dev down` failed because a mount had just gone

**How it showed.** A test in `fencing/mount_point.rs` failed now and then, as it cleaned up: `cannot unmount …: entry for … not found in /etc/mtab`.

**Cause.** The test stops a node that it has started by hand, and runs `baton dev down` at once. Both find the mount in the table, and both remove it. The slower one gave an error, and `down` left the rest of its work undone.

**Fix.** A failure to unmount is an error only if that mount is still there (`fuse-sys/src/mount.rs`). It costs nothing.

**Test.** `down_succeeds_if_somebody_else_removes_a_mount_just_before_it`, in `dev.rs`.
