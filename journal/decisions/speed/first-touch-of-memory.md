# A cold read should touch as little new memory as possible

**Problem.** A paced `shot` task makes about 130 reads of 64 KiB that no cache on its node has. In a profile of that load, the
top symbols were not TLS or checksums but `memcpy`, `clear_page` and `copy_folio_from_iter`: about 14 µs for each 4 KiB page
written. On a virtual machine the first touch of a page is a fault in the hypervisor. Each cold read filled new pages three
times: in the daemon's chunk cache, in the kernel's page cache, and in the page cache of the disk cache's file.

**How it misled us.** The first run on a fresh machine is much slower than later ones, which reuse memory that has been
touched. That spoilt a comparison in [following-the-caller.md](following-the-caller.md). For the runs below, 5 GB was set
aside after each so that every run met untouched memory.

**Options.** Paced `shot`, 64 tasks, one run each, on a 32-core machine whose host was busy (the first run most of all).

| Variant | p50 ms | worst ms | daemon's memory, idle and at the end |
|---|---|---|---|
| every fetched block stays in the daemon's cache (two runs) | 203, 191 | 332, 225 | 17 MB, 170 MB |
| **a block stays only if it is wanted twice** | **133** | **189** | 17 MB, 90 MB |
| that, with mimalloc | 145 | 188 | 53 MB, 154 MB |
| that, with mimalloc keeping freed memory for 10 s | 136 | 186 | 51 MB, 161 MB |
| that, and no disk cache | 157 | 203 | 51 MB, 152 MB |

**Choice.** A run of blocks that a reader asked for goes into a trial queue of 8 MiB, and into the cache proper only if it is
wanted again (`chunks/src/cache.rs`). The kernel has it anyway, so this also gives memory back to the renderer.

**Wrong guesses.** We expected a better allocator to help, since large buffers are freed and allocated all the time. It made
no difference that we could measure and tripled an idle node's memory, so we kept the C library's (small blocks [have since moved](a-leaders-cost.md)). We also expected the disk
cache's writes to be felt. They cost CPU on a background thread, but no waiting.

**Considered and not built.** Fetching all of a texture at its first tile would save about 50 cold reads a task, but moves
five times the bytes, on the very thread that the caller is waiting for.
