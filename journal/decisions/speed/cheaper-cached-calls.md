# Less work in the mount's thread

**The problem.** In 0.3.1, a paced task of `shot` cost the daemons 204 ms of CPU in one profiled run. Renewal took 50 of them, and the rest of the mount's thread 41.
Flat out, copying memory was 15% of that thread. A cold `stat` also added 3.4 KB to the mount.

All figures here are of prototypes on 0.3.1: five nodes with their data on tmpfs, Linux 7.3, on four to six cores of a shared machine. Counts repeat within 2%, but times vary by a third between runs.

| Change | Why | Gain by itself |
|---|---|---|
| Box the future of `Client::attempt` | Its 11 KB were part of every future that might ask a shard, so a cached `FLUSH` copied 65 KB | Copying had taken 2.8 of the thread's 18.5 ms a task |
| Renew a directory in one request | The renewer began with one page whatever the directory's size, and asked again whenever a reply was nearly full | 376 listings a paced task, not 584. That prototype also had the extension below, which should change no count |
| Box the records of inodes, in the client and in `fuse-coherence` | A hash table is up to half empty, and each empty slot was as large as a record | Not measured alone. With lookups that bring no extents, a cold `stat` adds 1.4 KB, not 3.4 |
| A `WRITE` that nearly fills the buffer keeps it | Each megabyte was copied out of the buffer | About 0.1 s of CPU a gigabyte, from profiles. It was not isolated |

A shorter write is still copied, since it would hold a whole megabyte until it is saved.

## Not kept

**Extending a quiet file's lifetimes in one pass.** Giving a lifetime takes dozens of checks, each with its own look-up. A prototype made those about the mount and the directory once for a reply, and had a short path for a closed file with one name whose lifetimes were still running.
With the single request above, it saved the mount's thread 14 to 16 ms a paced task.

But that path restated the conditions of `known`, `entry`, `of_name`, `keepable`, `may_keep` and `keep`. A condition that was later added to only one of the two would give old attributes with no error.
To write them once, each of those functions must first be split into what concerns the mount, the directory and the file. That has not been tried.

**Keeping openers' `comm` files open** saved 3% of the thread. `open` no longer reads `/proc`, so there is nothing left to save.

**Threads for cached calls** were not built. One thread served 230 reading halves of a task a second, and a fast path would have to share the inode table, the ledger and the order of recalls.
