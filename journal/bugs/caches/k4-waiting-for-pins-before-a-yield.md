# K4+b: a purge still loses direct I/O into a mapping (open)

**Found** with [K4](k4-read-into-a-mapping.md). The loss is [reported](k4-a-witness-of-lost-pages.md), and [a change of leader no longer causes it](k25-a-new-leader-purged-owned-pages.md).

**Cause.** `invalidate_inode_pages2_range` drops a page whoever has pinned it. The kernel calls it unasked at a second `mmap`, a write to the page and a truncation. The daemon calls it when another node takes the page.

**What we tried.** A yield had the file written back first, and waited for up to 2 s until no write-back showed a pinned page. That is the commit "Try putting a yield off while a page is pinned".

A program read 32 MiB from a local disk into a new mapping, 1 MiB at a time, while another node made one load through `O_RDWR`. Development builds, on a loaded machine:

| | Runs of 20 that gave an error | Lost in silence | The other node's slowest load |
|---|---|---|---|
| Without it | 20 | 0 | 0.4 s |
| With it | 19 | 0 | 2.1 s |

So it was taken out again. By reading, a read pins its first pages and then faults on the next, and that fault waits for the yield to end. To let faults go on instead would leave such a loader pinned nearly all the time.
When the program had touched the whole mapping first, no run failed with either build.

| Option | Outcome |
|---|---|
| Hold the purge's own write-back until the page is unpinned | It would reach the kernel's purges too. But the purge has the page's lock, which `__bio_release_pages` takes before it unpins. Not built. |
| Copy an orphan's bytes into the file afterwards | The mapping shows old bytes once the read has returned, and the program may act on them. Not built. |

**Test.** `calls`: `pins::foreign::a_foreign_read_into_a_mapping_outlasts_a_second_mapping`, which is expected to fail.
