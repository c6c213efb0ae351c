# Short kernel lifetimes, renewed in bulk (trade-off 5)

Since this was written, [attributes have lost their lifetimes](../../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md). They have [got them back](attribute-lifetimes.md), and renewal now goes on for longer.

**Problem.** No lifetime that we give the kernel may outlast the 2 s window. In the paced `shot` job a mount sees a task every
2 s, so each task finds every name expired. Counting with the `fuse_request_send` tracepoint gave 2,200 requests a task, of
which 1,340 were lookups that the daemon answered from memory.

**Options.** All were built. The losers are in the commit "Try long lifetimes, checks in the daemon, no flush and no page cache,
each behind a switch". Requests made by the program per task, on five nodes with two mounts, averaged over 16 tasks. Counts do
not depend on how busy the machine is.

| | all | `LOOKUP` | `GETATTR` | `OPEN`, `FLUSH`, `RELEASE` | `READ` |
|---|---|---|---|---|---|
| short lifetimes | 2,199 | 1,343 | 19 | 670 | 132 |
| names for 60 s, behind short directory attributes | 1,858 | 276 | 753 | 670 | 122 |
| **short lifetimes, renewed in bulk** | **1,191** | 328 | 18 | 671 | 134 |
| renewed, and absences for 60 s | 1,237 | 381 | 22 | 669 | 130 |
| renewed, and no `FLUSH` for read-only files | 964 | 315 | 13 | 469 | 131 |
| renewed, and no page cache | 1,298 | 331 | 19 | 673 | 242 |

The same on a quiet 32-core machine with eight mounts, 80 tasks, one run each, in the order run:

| | p50 ms | worst ms | daemons' CPU, ms a task |
|---|---|---|---|
| renewed (first run on a fresh machine, which pays for touching memory) | 174 | 286 | 254 |
| renewed, page cache only from a file's second open | 98 | 142 | 156 |
| renewed, no page cache | 93 | 134 | 152 |
| **renewed** | **91** | **136** | 147 |
| short lifetimes | 112 | 182 | 123 |
| renewed, no `FLUSH` for read-only files | 89 | 133 | 141 |

**Long names** were the design's own suggestion. Every walk checks its directory's permissions, so short attributes on the
directory can guard long-lived names. But a file's attributes can be reached through a descriptor with no walk, so they must
stay short, and `stat` needs them. Most lookups simply became `GETATTR`s. Long names also lose the bound that breaks the
deadlock between a recall and a local create: a stuck eviction ends when the lifetime does.

**Choice: renew in bulk** (`fuse-coherence/src/ttl/renewal.rs`). The kernel accepts a lifetime only in a reply, so a thread of the daemon
lists each revisited directory once a window, and one `READDIRPLUS` reply renews every name in it with its attributes. Each
lifetime is as short as before and as much under a token, so I5 needs no new argument. It costs about 24 ms of CPU a task at
this pace, which is 1.2% of a core for each mount, and nothing on a mount that has been idle for 30 s. It is bounded at 2,048
directories and 32,768 names. The thread keeps those directories open, which makes the mount busy for a plain `umount`.

**Wrong guesses.**
- We expected long absences to remove most of the remaining lookups, which are search-path misses. They added some. Our
  explanation, not confirmed, is that those misses are how the daemon sees that a directory is still in use.
- We expected `FLUSH`, a fifth of all requests, to be worth a departure from POSIX: without it, closing a read-only descriptor
  cannot release locks in time. It was worth 2 ms of 91, so it stays.
- On the busy development machine, bypassing the page cache looked 15% faster. On the quiet one it made no difference, and it
  would make every small read a request.

**What is left.** Three requests for each open. Opens without requests are all or nothing for a mount, and would lose both
`flock` and atomic appends. With access control lists, a user who does not own a directory also pays one `GETXATTR` for it in
each window, since the kernel drops a cached list whenever it gets attributes.
