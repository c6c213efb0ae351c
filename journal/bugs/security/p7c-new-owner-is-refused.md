# P7c: a file's new owner got `EPERM` from `chmod` (partly fixed)

**How it shows.** Root gives a file to a user on one node. On another, which has just looked at the file, that user's `chmod` is refused.

**Cause.** `fuse_do_setattr` calls `setattr_prepare`, which compares with the owner in the kernel's inode and sends no request first. A recall marks those attributes old, but leaves them there.
Any `stat`, `open` or lookup of the file brings the new owner.

**Fix.** After its commit, a `chown` has the leader push the new owner to every mount (`leader/pushes.rs`). Telling only those that it had met in the last 30 s missed idle `O_PATH` descriptors and open directories. Each that has the inode has its
kernel fetch the attributes, and checks that it took them. The `chown` waits for that, for at most 2 s.

An earlier fix recalled the inode's last name, so that a call by that path looked it up first. That missed descriptors, older hard links, and names on another shard than their inode,
so whether its test passed depended on where the shards had put the file. It has been removed.

**Cost.** A `chown` that may change the owner takes one more round trip, and a message to every mount, so it waits for the slowest. While a node is silent and its lease lasts,
that is 100 ms or more. This has not been measured at 400 nodes, where `chown -R` will be much slower. Young inodes [are now spared that](../../decisions/speed/renames-and-new-owners.md).

**Out of touch.** `chmod` takes the file's lock before it looks at the owner, and the supervisor [holds that lock](../caches/x12-position-after-a-lapse.md) for files that are open for writing.
The daemon now gives the kernel the new owner before it lets go, so the call waits and succeeds. Any other open file gets its owner just after its refresh.
To hold those too would take a thread for each, and make `close` wait on kernels whose `fuse_flush` takes that lock. It was not built.

**Left.** Otherwise a mount that is stopped or cut off cannot be told: no notification carries attributes, and waiting for it would break promise 5.
Nor can the kernel be made to ask. `fuse_do_setattr` skips its check (`ATTR_FORCE`) only on a mount without `default_permissions`, and `process_init_reply` turns that on for any mount with access control lists.
Without it `fuse_permission` would ask nothing about the directories of a path either, so a cached name would be open to every user.

**Tests.** The first five in `coherence/owners.rs`, and the last in the simulator's `cluster/pushes.rs`. The two with a stopped daemon failed before, and the one whose file is only read is expected to.

Waiting for the lease [was tried](../names/k8-p7c-refusing-and-waiting.md).
