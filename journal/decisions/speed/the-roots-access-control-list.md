# The root's access control list

**Problem.** With lifetimes, a user who does not own the tree's root still paid one `GETXATTR` for each absolute path: 2,220 in a `shot` task. FUSE makes its root inode before `INIT` has enabled ACLs, and so marks it `ACL_DONT_CACHE`.
Older kernels lost that mark by accident, until "fs: preserve ACL_DONT_CACHE state in forget_cached_acl()", which stable kernels have too. The floor is no request.

| Option | |
|---|---|
| Answer `ENOSYS` once | That ends all extended attributes. |
| Show the root with no group bits, for which Linux skips the list | `stat` would be wrong, and so would the group's rights. |
| Have the kernel make the inode again | No lookup may give the root's id. |
| Bind each top directory | They come and go, and a rename between two would give `EXDEV`. |
| **Put the tree in a directory below FUSE's root, and attach only that** | |

The daemon makes the mount attached nowhere, answers `INIT` and one lookup, and attaches a bind mount of that directory (`fuse-sys/src/root.rs`). No program can have reached the root above it.
The rest of the daemon goes on calling the tree's root 1. A successor or supervisor asks the kernel which id it has, so no handover or ledger changed.

**What users see.** The mount table's root is `/tree`, which `findmnt` shows as `baton[/tree]`. The inode number, `..` and `df` are as before.

**Where it does not apply.** It takes Linux 6.15 and root. It waits for format level 7, since 0.2.0 could not take such a mount over, and a mount keeps its kind through reloads.

**Figures.** The reading half of `shot`, all cached, on 1,000 files, every 0.2 s for 2 s; three runs each of a dev build on a loaded machine. Root took 25 to 28 ms before and 19 to 30 after, for about 4,300 requests a run.
A user who owns nothing took **64 to 71 ms for 22,500 requests, and now 26 to 41 ms for 5,400**.
In paced `shot --fsync` on eight nodes of a quiet 32-core machine with Linux 6.18, each task drew the user for its reading half. In two runs p50 was 94 and 95 ms for root, and 96 and 91 for the other. No container was timed.

**What is left.** The kernel forgets an inode's list whenever it renews that inode's name or attributes. The renewer fetches those of directories again, so such a user pays one more request than the owner for most opens.
