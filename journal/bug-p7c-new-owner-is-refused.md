# P7c: a file's new owner got `EPERM` from `chmod` (partly fixed)

**How it shows.** Root gives a file to a user on one node. On another, which has just looked at the file, that user's `chmod` is refused.

**Cause.** `fuse_do_setattr` calls `setattr_prepare`, which compares with the owner in the kernel's inode and sends no request first. A recall marks those attributes old, but leaves them there.
Any `stat`, `open` or lookup of the file brings the new owner.

**Fix.** After its commit, a `chown` has the leader push the new owner to every mount that has the file open, or has had the inode in the last 30 s (`leader/pushes.rs`). Each has its
kernel fetch the attributes, and checks that it took them. The `chown` waits for that, for at most 2 s.

An earlier fix recalled the inode's last name, so that a call by that path looked it up first. That missed descriptors, older hard links, and names on another shard than their inode,
so whether its test passed depended on where the shards had put the file. It has been removed.

**Cost.** A `chown` that may change the owner takes one more round trip.

**Left.** A mount that is stopped or cut off cannot be told: no notification carries attributes, and waiting for it would break promise 5. And a leader forgets a mount that only holds an
`O_PATH` descriptor, or an open directory, without a token, after 30 s.

**Tests.** The first four in `coherence/owners.rs`. The one with a stopped daemon is expected to fail.
