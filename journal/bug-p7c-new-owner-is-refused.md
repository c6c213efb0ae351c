# P7c: a file's new owner got `EPERM` from `chmod` (partly fixed)

**How it shows.** Root gives a file to a user on one node. On another, which has just looked at the file, that user's `chmod` is refused.

**Cause.** `fuse_do_setattr` calls `setattr_prepare`, which compares with the owner in the kernel's inode and sends no request first. A recall marks those attributes old, but leaves them there.
Any `stat`, `open` or lookup of the file brings the new owner.

**Fix.** A change of owner also recalls the inode's last name, so a call by that path looks it up first (`change_owner` in the shard). Ending every name's lifetime with its
attributes' was rejected: each recall of a file would then need its directory's lock.

**Cost.** A `chown` waits for the mounts that have the name cached.

**Left.** A call through a descriptor; and, for up to 2 s, one by an older hard link, or by a name on another shard than its inode. Not yet attempted: the `chown` would have to wait
after its commit until every kernel that has the inode had been told.

**Tests.** The first two in `coherence/owners.rs`. The second shows what is left, and is expected to fail.
