# stress-4: read-ahead on a stalled holder's files blocks other files

**Found by** an outside tester of stress and shortages (a model).

**How it showed.** A read of an unrelated open file on a healthy node, together with its rewriting on a third, took 8 to 11 s: about until the holder's lease ended. It showed in 6 runs of 6 with 3,000 to 9,000 files, and not with 300.

**To repeat it.** One node dirties 9,000 files that a second has open, and is paused for 15 s. A program on the second calls `posix_fadvise(WILLNEED)` on each. A third node rewrites another file that is open on the second, which reads it. With no read-ahead that takes 0.1 s.

**Cause.** Each read-ahead keeps its page locked until the holder's lease ends. Purges of those files wait for the pages, and a mount has 64 threads for all purges (`page_threads`, `fuse-coherence/src/lib.rs`). In three samples all 64 were in `folio_wait_bit_common`.

**Fix** (`leave_to_stick`, `fuse-coherence/src/pages.rs`). At most 32 purges may start behind a held read. The others wait without a thread until those reads have ended.
A thread for each was not chosen: that is thousands, on a machine whose jobs need them.

**Cost.** A purge that has waited starts up to 250 ms after its read has ended.

**Test.** `mappings`: `crowds::purges_that_wait_for_a_stalled_holder_leave_threads_for_other_files`. Without the limit the other file took 8.4 s. In the finder's case, with 9,000 files, the longest call now took 1.7 s.
