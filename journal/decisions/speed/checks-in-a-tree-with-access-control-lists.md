# What a check costs in a tree with access control lists

**Problem.** In a tree that has lists the kernel may cache none ([K11](../../bugs/caches/k11-old-access-control-list.md)), and a `shot` task of a user who owns nothing makes about 14,000 checks.
The goal was one request for each, no notification, and a task within 4 times the owner's wait and half of MooseFS's 740 ms. **It is missed.**

## The limit

Linux caches every list that a reply carries, unless the inode's lists are forgotten while it waits. We read `fs/fuse` and `fs/posix_acl.c` of 6.12 for every way to cause that. Each either masks the attributes, so that the next check sends `GETATTR`, or sends a request itself.
An error is not cached, and `EAGAIN` makes a check go by the mode. But `getxattr` sends the very same request and must not get that error, and it is of no use where only the list admits the caller.

A toy file system, with itself and its caller on one CPU of a busy machine with Linux 7.3; the best of 20 rounds of 1,000 checks:

| Way | Requests | µs a check | Verdict |
|---|---|---|---|
| The list is cached | 0 | 0.8 | `cache_acls`; not exact |
| `EAGAIN` | 1 | 8.7 | Breaks `getxattr` |
| `EAGAIN` once `/proc` has shown that the caller is in a check | 1 | 23.3 | Slower than two requests |
| **A notification before the reply** | 2 | **18.4** | |
| A thread of ours that waits in `statx` on the same CPU, and is let go once for each check | 2 | 19.3 | Keeps the lifetime, and is no quicker |

So the floor is two round trips, which here is 260 ms a task before any other work.

## The choice

The notification. It replaces a thread that called `statx` from a pool, which cost the same two requests and wake-ups on other CPUs besides. A directory whose list is being asked for is no longer fetched a lifetime, since the next check would mask it.
The price is that the owner of such a directory pays a `GETATTR` for it while others are walking through.

## Figures

`baton bench shot --fsync --rate 4 --warmup 10 --seconds 10` on eight nodes of a 32-core virtual machine with Linux 6.18, three runs each. The lists were `setfacl -m g:65534:rwx,d:g:65534:rwx,d:g:3001:rx,d:o::-` on the root.

| Run by | p50 ms | p99 ms | CPU ms a task |
|---|---|---|---|
| the owner, no lists | 277, 83, 79 | 518, 129, 129 | 1,570, 261, 330 |
| another user, no lists | 85, 83, 108 | 147, 628, 599 | 338, 441, 626 |
| another user, lists | 2,687, 2,802, 2,982 | 3,668, 5,047, 3,902 | 1,250, 1,262, 1,292 |
| the same with `cache_acls` | 252, 129, 134 | 561, 738, 636 | 534, 718, 745 |
| another user, before these changes, in earlier runs | 3,859 | 4,362 | 2,104 |

These runs were poor. The machine's CPUs waited 36 to 278 s for its host in each minute, prefetch had often not ended, and the second and fourth rows each ran just after the row above had deleted its data.
So they do not show whether `cache_acls` meets 1.15. By count it does as a tree with no lists: ten tasks at a tenth of the scale, with their set-up, made 1,786 `GETXATTR`s and 5,631 `GETATTR`s, against 1,826 and 6,020.

With lists a request took about 90 µs there, of which the caller alone ran for 20. Tasks also outlasted the 2 s between them, so two callers alternated, and the mount's thread follows only a caller that is alone.

## What would do better

| Design | Why not |
|---|---|
| A BPF LSM program on `inode_get_acl` that fails `getxattr` once the window is over | It would make `cache_acls` exact. Our kernels load no such program |
| Cache lists, and have a change of one wait for every mount that may have it | `chmod` changes a list too, and both would fail while a node is dead |
| Keep a `getxattr` of ours unanswered on each directory, whose sentinel stops others from caching | One request, but a thread for each directory, and any refused check removes the sentinel before we hear of it |
| Let operators allow lists only below named directories, and cache "no list" elsewhere | Exact, and it helps where few shows have lists. It needs subtree membership as quotas have it. Not built |
