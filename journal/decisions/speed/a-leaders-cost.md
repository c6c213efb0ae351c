# What a change costs a shard's leader

**Problem.** One directory is one shard, and its leader is one thread. With 400 writers it was full at 1,500 files a second. The target of
20,000 allows 50 µs for a file's three requests, and for its share of the listings.

**What the profile showed.** Sixty nodes on 14 cores of a busy machine ran `baton bench hotdir`. The leader spent 550 µs on each file.

| Share of the thread | |
|---|---|
| pages for the four listers | 29% |
| writing to sockets, mostly to wake the reader's CPU | 20% |
| reading sockets, and TLS | 9% |
| admitting, rehearsing and answering changes | 16% |
| Raft, and applying | 10% |
| the allocator, within all of those | 16% |

**Wrong guess.** We had blamed [rehearsal](../design/rehearsing-changes.md). Both runs of a change together were 5 to 8%, so we kept it, and did not build one entry for a batch either.
No part is large. The thread waits for memory: one look into a hash table of tokens took 0.9 µs.

## What we changed

- **A busy role's writes go to helper threads** (`os/src/net/couriers.rs`). With 100 callers of an echo server, the role's thread spent 45, 43 and 35 µs a call without
  them, and 19, 17 and 13 with them. With eight nodes we saw no gain, since few answers go out at once. Our first rule, twelve connections waiting, hardly ever held
  even at fifty nodes, and a lower one would have woken a helper for an idle node's heartbeats. The rule is now 40 writes in 10 ms.
- **A table remembers what it last read.** A create reads about 25 records. Most are the same few, and most of those are absent, which took a search of all three layers.
- **Tokens are found by hash**, not by comparing names down a tree.
- **Small allocations come from mimalloc.** With the C library's the leader made three to five times as many `futex` calls. Used for everything, mimalloc
  [again](first-touch-of-memory.md) did nothing for `shot` (50 and 51 tasks a second without, 52 and 44 with) and kept 45 to 50 MB more. So it gets blocks of up to 1 KiB, and no
  huge pages. An idle node grows by 1.1 MB. In `hotdir` the leader's µs for a file were 541, 508 and 506 without it, and 489, 433 and 398 with it; in a noisier set it won two pairs of three.
- **Small files in a contended directory are not sent back** to their writer, or to those who list a large one, until somebody reads them.

An early version of the first four took the sixty nodes from 1,441 files a second to 2,191, in one run each. With eight nodes all five save the leader about a tenth, and raise the rate only
together with [overlapping creates](overlapping-creates.md). [A later entry](../../measurements/the-farm-again.md#before-the-fixes) has the figure for 400.

## What we left

| Option | Why not |
|---|---|
| Link-time optimisation of the whole binary | In four pairs the leader's time fell by 19, 1, 13 and 12%. But the build took 16 minutes on a machine where it otherwise took 3 to 7. A packager may want `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. |
| Skip the `LOOKUP` before a create without `O_EXCL` | It is one request of three. But overwriting a file would cost a failed commit, and a name that is a symbolic link would use up the kernel's one retry. |
| Let the file be born on its creator's shard | The leader would make one change for a file instead of two. But a frame is renamed and later unlinked, and each would become a transaction, which costs the leader more than the write that it saves. `ls -l` would ask once for each entry. Not built. |
| Split a directory's names over shards | Not built. An exact `mtime`, a listing and the rename to a final name would all cross shards. |

**The floor.** An empty request costs the thread 13 to 19 µs here, so three of them use up the 50 µs before any work is done. **One thread cannot reach 20,000 files a second
on such machines, however it is tuned.** Only the last option can. Until then, a farm that needs that rate should write into several directories: they spread over the shards.
