# K4+a: `msync` missed a page that a disk had filled

**Found by** a race of 200 direct reads against mappings, in which [one was missed in silence](k4-a-witness-of-lost-pages.md#what-is-left).

**Cause.** A page that is written back during a disk's read is clean when the read returns. `bio_check_pages_dirty` leaves it to a worker to dirty it. An `msync` or `close` before that found nothing to save. Local file systems have the same gap.

**Fix.** With each write-back, an eBPF program lists those of its pages that are pinned, or dirty again. `fsync`, `msync`, `close` and an unlock then fetch those by `FUSE_NOTIFY_RETRIEVE`,
whose answer is served as a write-back (`ops/held_pages.rs`). It comes through the kernel's queue, so it keeps its order among the real ones.

| Option | Outcome |
|---|---|
| Wait until the page is unpinned | A read that has ended looks like one that is under way, for which `fsync` must not wait. Not built. |
| Fetch every page that was written back since the last `fsync` | It doubles the copying, and misses a read that spans two. Not built. |

**Cost,** not timed. One listing for each write-back, and one more request for each page that it finds.

**Test.** `calls`: `pins::foreign::msync_and_close_save_a_foreign_read_whose_page_has_yet_to_be_dirtied`, which failed before. It holds another file system's read in that state, and uses no real disk.

## What is left

Before Linux 6.16 a write-back carries copies of the pages, so no pin shows, and an older copy could overtake a fetched page. The test is expected to fail there.

"Try retrieving every written-back page at each sync before Linux 6.16" counted each such page as held. On 6.1 the test's `msync` then saved the page, and its `close` still did not: there a `close` purges, so nothing is left to fetch.
It was removed. No later write-back can clear a page of suspicion, so every `fsync` would fetch all that a mapping had ever saved, and the overtaking would remain.
