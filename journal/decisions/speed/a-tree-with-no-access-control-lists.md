# Caching that the tree has no access control list

**Problem.** Render jobs run as users who own none of the directories. Linux checks such a user's access control list (ACL) at each step of a path, and [we let it cache none](../../bugs/caches/k11-old-access-control-list.md).
A paced `shot` task made 15,964 requests and had a p99 of 4,362 ms, where the owner's had 1,210 and 102. Most trees have no list at all, so nearly every one of those requests was answered "none".

The kernel has one cached list for each inode, with no lifetime. Checks of permissions look at the attributes first, so they are always right. `getxattr` does not, and the daemon is never told of a working directory or an `O_PATH` descriptor.
So whatever is cached can be shown at any later time, if the node's daemon, supervisor and sentry are all frozen.

| Option | Verdict |
|---|---|
| Cache every list beside a lifetime, as `cache_acls` does | 1.0 times the owner's wait, and 1.06 with lists. But the default would gain a wrong answer |
| Directories keep lists, and files drop them | 1.24; flat out 0.45 of the rate. Directories still show old lists |
| Cache only "no list", and have each `setfacl` wait for the mounts that may have it | It waits for a dead node for ever, and a farm always has one |
| Decline `FUSE_POSIX_ACL` until a list exists | It is fixed at `INIT`, so a mount could never enforce a later list |
| Hold `getxattr` at the gate | `fanotify` has no such event, and BPF LSM programs are not available |
| **Cache "no list" while the tree has none; only the tree's first list waits for every mount** | Exact. One call in a tree's life can fail because a machine is away |

The first two were measured as prototypes on 0.3.1, with five nodes on tmpfs.

## The design

`wire/src/acl.rs` has the stages. The invariant is narrow: *no inode gains a list while any kernel may have cached "no list".*

- **Marks.** The council's log marks each node whose mount may cache. A mark outlasts the session, since an expiry does not reach a kernel. It ends when the mount has dropped every inode's answer and said so, when it leaves, or by an operator's word. A transient mount that is forgotten leaves one flag behind.
- **Bars.** Each shard logs whether lists are barred, with the map's epoch, and apply refuses a list under a bar. So a new leader with an old map cannot take one, and a refusal is a logged outcome that a stray copy cannot overturn.
- **A failed attempt is undone.** If a marked mount's session expires during the switch, the others cache again. Otherwise one refused `setfacl` would leave the whole farm slow.
- **The error is `EAGAIN`.** As we recall it, gnulib takes `EBUSY`, `EINVAL` and `ENOTSUP` for a file system without lists, so `cp -a` would drop the list in silence.
  Before Linux 6.2 it is `EIO`. There a list is set through `__vfs_setxattr_noperm`, which turns `EAGAIN` into `ENOTSUP`, as the test of the frozen node showed on 6.1.
- **Inheritance and restores need no bar.** They give lists only to new inodes, of which nothing is cached, and a mount looks at the inode before it says "none". So the search for lists decides only speed, and need not be atomic.
  It covers the snapshots' old versions, so that a restore cannot make `baton status` untrue.
- **Minimal lists do not count.** An access list with three entries is stored as a mode. A default one gives its children only modes, and the kernel never caches a default list.
- **A recovery** may have lost marks and bars. It marks every workstation, unless lists were declared, which is stored on every disk. Then the shards search again.
- **Below level 9** nothing is cached. The search starts when the upgrade is finished.

A mark now also [ends with its session](../../bugs/security/lessee-1-a-refused-list-leaves-the-file-open.md#the-trees-first-list), and the first list no longer fails.
An operator's removal of a node ends its mark: the promises no longer cover that machine.

**Wrong guess.** We first took the search for part of the proof, and planned to order it against transactions and clones that move a list past its cursor. Stating the invariant made that unnecessary.

**Not built: the same for subtrees.** "No list" could be cached for each inode that has none, in any tree. But then every inode's first list needs the word of every mount, so `setfacl` would fail whenever a node is down.
A bound by subtree would only move that failure to each new show, and to renames across the edge.

## Confined lists

**Built and removed,** since [a refused gain left files open](../../bugs/security/lessee-1-a-refused-list-leaves-the-file-open.md). The code is in "Let an operator confine the cost of access control lists".

One list anywhere still cost the whole tree 34 times the owner's wait. But the invariant never needed the tree to have none, and the bar already refused only an inode's gain of one.
So `baton acls confine` sets a flag under which the shards' searches find nothing. The stages run as before: mounts cache "no list" for each inode that lacks one, and a list that exists takes the exact path.

| | Directories that an operator names | **Confined** |
|---|---|---|
| A list may be gained freely | anywhere below those | by inheritance alone |
| An inode with no list, below one that has | is slow | is quick |
| It needs | subtree membership in each inode, and a rule for renames and links across the edge | one flag |
| A gain elsewhere | is refused, or needs every mount | needs every mount, and the tree is slow until the next search, ten minutes later |

It is an operator's choice, since in a tree with lists `setfacl` has never depended on a dead node. It gains nothing where every directory has a list.

With one list on a directory that `shot` never enters, a task at a tenth of the scale made 26,721 requests, and 756 once lists were confined. Its median was 672 and 147 ms, in one run each of a development build on a busy machine.

## Busy inodes

The kernel forgets "no list" with each `GETATTR`. For an inode that gets no token, such as a shared log, each `open` by another user then asked its shard again. The mount now remembers such an answer for the epoch, while its window is open (`client/src/acls.rs`).
That is as exact as the kernel's copy, and permissions rest on it too, so it needs the window: an operator can end the mark of a mount that is absent, and only a renewal shows that. It saves one round trip for each such `open`, by count, and was not timed.
