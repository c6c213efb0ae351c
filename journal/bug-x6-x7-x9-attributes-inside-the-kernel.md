# X6, X7 and X9: old attributes that the kernel serves without asking (partly fixed)

These were found by reading, and are listed in `docs/semantics.md`.

## X6, two threads at one instant (open)

`fuse_change_attributes_common` marks the attributes valid before it stores them, and `fuse_update_get_attr` reads both with no lock. A `stat` in
between gets the previous ones. No request is involved. The first test in `coherence/instants.rs` aims eight threads at that moment. It is expected to fail, and does in some runs.

Only a reply with no lifetime is safe, unless the kernel already has its values. We cannot tell that it has, since it discards replies without saying so.
We tried giving attributes no lifetime at all. Every step of every path then costs a request, and two tests in `coherence/lifetimes.rs`, which bound those, failed. So it was not kept.

## X7, a change that shows elsewhere before it does at home (fixed)

**Cause.** A mount keeps its tokens [through its own change](tokens-through-own-changes.md). Another node's look at the name recalled them, but a look at only the directory's
times did not, nor did a failed `rmdir`. And the mount said that its kernel had caught up 100 ms after the answer, whether or not the caller had woken. So other threads of its
node could find a name that other nodes knew to be gone.

**Fix.** A change leaves *traces* on its names and their directories, and whoever else looks at one first has all that the change kept recalled (`leader/tokens.rs`). The mount reports
that it has caught up only once its callers [have acted on their replies](bug-n1-late-lookup-revives-a-name.md).

A caller that is hidden from `/proc` cannot be followed, so for that the mount waits until it has let go of the directory's lock.

Traces end with the leader's term. So they also count against the [promise](the-mount-that-died-with-the-leader.md) that lets the next leader go on without the
mount on this one's node. Before that, such a mount could show a renamed file's old `ctime` for 2 s if it was cut off with the leader. By itself this rule made the next leader wait in
every busy directory, and two tests in `cluster/succession.rs` failed. So in a contended directory the leader first recalls the renamed file's token from its own node's mount, which then keeps nothing.

**Cost.** More recalls in a busy directory. If a mount dies in the midst of a change, a look at that directory waits for its revocation. If a leader dies and its own
node made the last rename in a quiet directory, that directory waits 2 s.

**Tests.** Those in `coherence/instants.rs` but the first, and the last five in the simulator's `cluster/link_counts.rs`.

## X9, `AT_STATX_DONT_SYNC` (open)

For this flag `fuse_update_get_attr` copies the inode's fields whatever their age, as `statx(2)` allows. No notification sets a time or lowers a size, and none makes that call fail.
So on a node that is stopped or cut off it cannot be right, unless every writer waits for that node, which would break promise 5. With no fault it could be, if every change waited for
every kernel that has the inode, as [a `chown` does](bug-p7c-new-owner-is-refused.md). That was not attempted: it would put a round trip on each `close` for callers that have asked not to wait.
`statx_without_sync_shows_a_size_that_another_mount_has_saved`, in `coherence/evictions.rs`, is expected to fail.
