# Prefetching directories

**Problem.** The kernel sends one component of a path at a time. So a fresh mount paid a round trip for each directory, one after another: about 600 in a first `shot` task.

**Floor.** One request for each directory, but only one round trip for each level of the tree.

**Choice** (`client/src/walk_ahead.rs`). When a program first uses a directory's listing, its subdirectories go to the front of a queue. When a prefetched one arrives, its own go to the back.
Each prefetch costs one credit. A walk starts with 128, and each directory that is really used earns 4. A prototype had measured the credits, for 2,000 stats at 2.5 ms:

| Earned; at the start | none | 2; 0 | 4; 0 | **4; 128** | 4; 1,024 |
|---|---|---|---|---|---|
| ms | 1,740-1,784 | 416-468 | 254-262 | **144-167** | 81-89 |

| Danger | Answer |
|---|---|
| A guess recalls a token, or waits behind a transaction | `Query::Prefetch` is answered at once or refused, and never repeated. It needs level 7. |
| Its token must be recalled at once | A directory is refused if it is contended, or changed in the last 200 ms. |
| It lifts [a promise](../failover/the-mount-that-died-with-the-leader.md), which takes a commit | It is refused. The first real lookup lifts a shard's promises together. |
| A lookup asks for the same directory | It joins the prefetch. Our first version also prefetched what a lookup had just asked for, which a test caught. |
| A slow link fills with guesses | From 4 to 64 are in flight. An answer that takes 25 ms longer than the quickest halves that. |
| Guesses evict what is used | None is made while the cache is over seven eighths full. |

**Gain, by itself.** Five nodes at 2 ms, a tree of 625 directories, three alternating runs on four cores of a busy machine. Attributes had no lifetimes yet.

| On a fresh mount | Before: ms; requests to shards | After |
|---|---|---|
| 2,000 stats (233-397 ms when warm) | 1,533, 2,089, 2,190; 618 | 376, 405, 1,064; 628-666 |
| the same on a workstation | 1,957, 2,537, 2,906; 623 | 388, 424, 658 |
| `find` | 1,588, 1,849, 2,056; 627 | 268, 302, 423; 628-656 |
| 7 stats | 75, 115, 118; 28 | 58, 63, 78; 253-256 |
| a first `shot` task's median, in one run | 2,040 | 1,106 |

**What is left.** In a sample of a first task, 16 directories were asked for on demand and 285 prefetched. Its largest part is now its 190 cold reads, at a round trip each unless the node has the chunk.
Their order is random, so at 2 ms they alone take 300 to 400 ms. Directories of over 128 names are not prefetched, nor are their subdirectories.
