# P1: a former owner took a file back from root

**How it showed.** A user had looked at a file on one node, and root gave it to root on another. The user's `chmod`, `chown` or
`setfacl` then succeeded, by path or by descriptor, however much later.

**Cause.** For these calls the kernel checks the owner in its own inode, without refreshing it, and the daemon trusted that check.

**Fix.** The change carries the owner that the inode must have, and the shard checks it in the log entry that makes the change
(`fuse/src/ops/owner.rs`). If it is refused, the daemon reads the caller's capabilities from `/proc`, and tries again if one covers this
inode, so `CAP_FOWNER`, `CAP_CHOWN` and user namespaces go on working. A plain `touch`, and keeping set-group-id through a `chmod`, are
checked against current attributes.

**Test.** `guards`: `owners::a_former_owner_can_change_nothing`.

**Cost.** The wire and the shard's log have a new field, so the disk format is 3. A capable user who is not root pays a second round trip.
A daemon that cannot see the caller in `/proc` refuses such a user.

**Found in review.** An owner could give a file back to its former group without being a member, since the kernel took that for no change.
And a caller whose name was not UTF-8 hid its groups from the daemon, and so kept set-group-id for a group that it was not in.
`owners::an_owner_gets_nothing_from_the_files_former_group` tries both.
