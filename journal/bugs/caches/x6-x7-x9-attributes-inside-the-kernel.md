# X6, X7 and X9: old attributes that the kernel serves without asking (partly fixed)

These were found by reading, and are listed in `docs/semantics.md`.

## X6, two threads at one instant (fixed)

`fuse_change_attributes_common` marks the attributes valid before it stores them, and `fuse_update_get_attr` reads both with no lock. A `stat` in
between gets the previous ones. No request is involved. The first test in `coherence/instants.rs` aims eight threads at that moment. It failed in some runs.

A reply with no lifetime is not safe either while an earlier lifetime is running. A recall leaves that in `i_time` and only sets `inval_mask`, which the reply clears first.

**Fix.** Attributes get no lifetime at all, so every `stat` shows the reply to its own request. What took those lifetimes back has been deleted. They have since [come back, under rules that keep this closed](../../decisions/design/attribute-lifetimes.md).

**Cost.** It is large. Every step of every path and every cached `read` is a request to the mount's one thread, though none leaves the node. In a development build on a busy machine, the fastest `stat` at depth five went from
2.7 to 47 µs, or from 11 to 93 for another user, and a cached read of 4 KiB from 0.8 to 8.8. Those calls no longer scale with the cores, and they wait while the daemon is stopped or reloads.
Such a read takes 49 µs now that the daemon also looks whether its caller is [seeking](k3-old-size-and-pages.md).

So a mount is saturated sooner, and a job that starts tasks at a fixed rate then builds a queue. These are the render job's p99 in single trials side by side on an overloaded machine:

| Trial | Tasks a second | Before | After | Longest single call on other files, before and after |
|---|---|---|---|---|
| `calm` | 20 | 0.6 s | 1.5 s | |
| `pause` | 5 | 1.4 s | 2.6 s | 2.7 s, 2.1 s |
| `pause` | 20 | 1.9 s | 16 s | 2.3 s, 1.9 s |

All kept every promise. A request for attributes leaves the node only if no token covers them, and then the kernel had no lifetime before either.

## X7, a change that shows elsewhere before it does at home (fixed)

**Cause.** A mount keeps its tokens [through its own change](../../decisions/correctness/tokens-through-own-changes.md). Another node's look at the name recalled them, but a look at only the directory's
times did not, nor did a failed `rmdir`. And the mount said that its kernel had caught up 100 ms after the answer, whether or not the caller had woken. So other threads of its
node could find a name that other nodes knew to be gone.

**Fix.** A change leaves *traces* on its names and their directories, and whoever else looks at one first has all that the change kept recalled (`leader/tokens.rs`). The mount reports
that it has caught up only once its callers [have acted on their replies](../names/n1-late-lookup-revives-a-name.md).

A caller that is hidden from `/proc` cannot be followed, so for that the mount waits until it has let go of the directory's lock.

Traces end with the leader's term. So they also count against the [promise](../../decisions/failover/the-mount-that-died-with-the-leader.md) that lets the next leader go on without the
mount on this one's node. Before that, such a mount could show a renamed file's old `ctime` for 2 s if it was cut off with the leader. By itself this rule made the next leader wait in
every busy directory, and two tests in `cluster/succession.rs` failed. So in a contended directory the leader first recalls the renamed file's token from its own node's mount, which then keeps nothing.

**Cost.** More recalls in a busy directory. If a mount dies in the midst of a change, a look at that directory waits for its revocation. If a leader dies and its own
node made the last rename in a quiet directory, that directory waits 2 s.

**Tests.** Those in `coherence/instants.rs` but the first, and the last five in the simulator's `cluster/link_counts.rs`.

## X9, `AT_STATX_DONT_SYNC` (partly fixed)

For this flag `fuse_update_get_attr` copies the inode's fields whatever their age, as `statx(2)` allows. But a call by name first walks its path, and a lookup's reply carries attributes.

**Fix.** A file's name gets a lifetime only under the token for its attributes too, and a recall of that token expires the name. That holds on a node that is stopped or cut off as well.

**Cost.** A recall of a file waits for its name's eviction. A file that changes too often for a token is looked up at each use, which asks its shard once more.

**Left.** A call through a descriptor has no name to look up. An open file is [refreshed](k3-old-size-and-pages.md) when its content changes, but not for a new mode or link count.
Directories are left too, since a busy one would be looked up in every walk, and so are the times after this node's own write. No notification sets a time or lowers a size, and none makes that call fail.
So through a descriptor on a node that is stopped or cut off it cannot be right, unless every writer waits for that node, which would break promise 5.

We tried having each `close` push the attributes to the mounts that have had the file lately, as [a `chown` does](../security/p7c-new-owner-is-refused.md). The test below then passed. But the leader cannot tell who holds
an `O_PATH` descriptor: it misses one that has been idle for 30 s, and makes every `close` of a shared manifest wait for all 400 mounts, stopped ones too. So it was not kept.

### The size through `O_PATH`

The leader cannot tell who holds such a descriptor, but a mount can: each holder has a reference to one of the inode's names, and an eBPF program adds those up (`fuse-sys/src/witness/paths.rs`).
A mount looks whenever it would tell the leader that a file is closed. If the file is held, the mount stays a watcher, and the writer's `close` waits for its refresh (`client/src/paths.rs`).

| Option | Outcome |
|---|---|
| Watch every file that the kernel has | Each `close` of a manifest would again wait for 400 mounts. Not built. |
| Ask the kernel to prune the inode, and see whether it stays | It needs Linux 6.18, and another node's `chmod` would cost the file's pages. Not built. |
| **Count the references** | It changes nothing in the kernel, and only a file that is held costs a message. |

**Cost,** not timed. The recall or refresh of a closed file that the kernel has takes three more system calls, on another thread. After a change of leader each such file of that shard takes them too, in the background.

**Left.** Nobody waits for that last look, or for the one that follows an idle token's return. And an `open` whose lookup was answered before the change can take its reference after the look.

**Tests.** The `statx_without_sync_*` in `coherence/evictions.rs`. `shows_a_size_that_another_mount_has_saved` failed before. The one with a stopped daemon is expected to fail.
