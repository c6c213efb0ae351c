# P7c: a file's new owner gets `EPERM` from `chmod` (open)

**How it shows.** Root gives a file to a user on one node. On another, which has just looked at the file, that user's `chmod` is refused.

**Cause.** `fuse_do_setattr` calls `setattr_prepare`, which compares with the owner in the kernel's inode and sends no request first. A recall marks those attributes old, but leaves them there.
Any `stat`, `open` or lookup of the file brings the new owner, so by path the refusal lasts 2 s at most.

**Not yet attempted.** By path, a name's lifetime would have to end with its attributes', so that every recall of a file would need its directory's lock. By descriptor, the `chown`
would have to wait after its commit until every kernel that has the inode had been told.

**Test.** `a_new_owner_can_change_the_mode_on_a_mount_that_knew_the_old_one`, in `coherence/owners.rs`, is expected to fail.
