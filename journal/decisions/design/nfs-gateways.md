# NFS gateways

## The problem

Machines that run no node could reach the tree only through Samba. An export of the usual mount seemed to work, and gave `ESTALE` once the gateway dropped its caches or restarted.
Setting `FUSE_EXPORT_SUPPORT` on that mount deadlocked it: its own thread calls `open_by_handle_at`, which then sends a request to that thread. Its spare ids would also have become handles.

## Choices

The kernel's source was read for each of these, in Linux 6.1.

| Question | Chosen | Not chosen |
|---|---|---|
| Which server? | The kernel's, over a plain FUSE mount. | Ganesha had the same stale handles. The Rust crates lack version 4, or the caller's identity. |
| Beside the usual mount? | In place of it. | A node has one session, and a mount keeps its tokens through its own changes. So a second mount on the same client would leave the first one's kernel with old names. |
| When is a write saved? | Before it is answered. | At `COMMIT`. The server changes its write verifier only when it sees an error or restarts. After a crash of the daemon, a `COMMIT` would have vouched for writes that had gone. The price is a commit for each `WRITE`, one at a time for each file. |
| Direct I/O? | No, though that was the plan. | The server writes from a vector of pages, which FUSE's direct path sends one at a time: 256 commits for 1 MiB. From Linux 6.5 its reads are spliced from the page cache whatever the flags. |
| When are old pages dropped? | Before a `GETATTR` or `OPEN` that has a newer content version is answered. | The kernel's own check misses a change that keeps the size and mtime, and is skipped when two replies cross. Dropping them at each recall would make the farm's writers wait for gateways. |
| By whom? | The keeper, a second process. | A thread of the daemon waits unkillably for a page whose read a killed daemon will never answer. |
| A reload or a crash | The next daemon goes on with the same connection. It needs only the open handles, since ids are inode numbers. | A new mount: the server turns any error but `ETIMEDOUT` into a stale handle, and keeps the old mount's open files. Stopping and starting the server from the daemon would cost the locks at each reload. |
| Requests that a crashed daemon had read | They are failed by number, from a ledger. `ETIMEDOUT` has the client send them again. | `FUSE_NOTIFY_RESEND` needs Linux 6.9, and would repeat a change. |
| Handles from outside the export | The generation is an HMAC. Directories are also checked by their parents. | A file's last place is only a hint, and a hard link elsewhere changes it. `subtree_check` makes a handle change when its file is renamed. |
| Reclaims | Every lock is refused during a grace period. | A reclaim looks like any other request, and nobody records who has had a lock since. |
| Permissions | The main mount's checks, as traits. A gateway trusts its kernel for groups. | `/proc` shows the credentials of the server's thread, and not the client's that it has put on. |

## What the server assumes

It takes itself for the only way into the file system.

- It grants delegations, as leases that no other node would break. The node turns leases off before it answers the server's first `OPEN`.
- It keeps an absent client's locks until it sees a rival, and FUSE's locks never reach the code that would. The keeper expires such clients.
- It answers an `O_CREAT` that loses a race with `EEXIST`. The node has the client try again.

## What the checker found

`baton check record` ran on two gateways' mounts and a usual one, at first with programs' reads going through the page cache.

- 2 of 3,626 reads gave zeros. A page read that is short leaves zeros, and the kernel keeps its old size if any other reply has come meanwhile. Programs now go past the cache, and the server's read is sent back.
- 40 of 3,365 records that were written at a locked file's end were lost or misplaced. `lseek` uses the kernel's size, and so does the server's `READ`. The kernel discards a reply that another has crossed,
  and dropping pages discards the very reply that waits for it. So the keeper now fetches the attributes afterwards, until the kernel holds them.
- About 2 of 5,000 calls on names gave `ESTALE`. The kernel moves a directory to the place where it has been looked up only if it can take its lock for renames at once. That remains.
- Its stores into mappings worked, which they should not have: the mount had agreed to `FUSE_DIRECT_IO_ALLOW_MMAP`, and nothing owned those pages.
- Once in five runs, two renames of one file both succeeded. The kernel had found the file under its old name, and then under its new one, and took them for two links. That second lookup is now refused. In 600 races of three mounts, 47 had two winners before. Comparing with the thread's very last lookup left 1, since the kernel can ask twice for one name.

So the suite's run of the checker leaves out its verdicts on names and on availability.

## Other suites

They ran once, in a guest with Linux 6.1, from outside the repository.

| Suite | Result |
|---|---|
| cthon04 `basic`, versions 3 and 4.2 | 9 of 9 each |
| cthon04 `special`, 4.2 | the 13 programs that were tried pass |
| cthon04 `lock`, 4.2 | 13 of 14 pass. The other wants mandatory locks, which Linux no longer has. The test of rates was left out. |
| pynfs 4.1: opens, lookups, renames, handles, sparse files and extended attributes | 83 of 84 pass. The other wants pNFS. Its tests of courtesy did not end in ten minutes, and were left out. |
| `baton check record`, 4.2 with `noac,lookupcache=none`, beside a usual mount, through a reload and a crash | Locks, attributes, listings and saved files are kept. Unlocked appends are lost, as NFS places them itself. The breaches that were shown for names are `RENAME_NOREPLACE`, which NFS lacks, and those for reads began before the writer's `close` had returned. |

## Where a timer stood in for a proof

[Both have been replaced](fencing-the-nfs-server.md) in 0.4.1.

- After a lost lease, old writes may be queued in the server or its sockets, and nothing tells them from new ones. Changes are turned away for 2 s from the first that comes in the new session.
- `v4_end_grace` shows the end of the grace period before the server stops taking reclaims. The first lock after it is held for 1 s, and then sent back.

## What is left

- One directory for each node, and no snapshots.
- 32 bits can be guessed in days. An id that is a keyed permutation of the inode's number would add about 39.
- After a `chmod` alone, a reply that has been crossed can leave the kernel the old mode for one check. Changes are checked again, but a read is not. Clients keep such verdicts for a minute anyway.
- Writes to one file do not overlap.
- NFS has not been timed: no real machine here has the server.
