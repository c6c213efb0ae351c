# stress-4: read-ahead on a stalled holder's files blocks other files (open)

**Found by** an outside tester of stress and shortages (a model).

**How it showed.** A read of an unrelated open file on a healthy node, together with its rewriting on a third, took 8 to 11 s: about until the holder's lease ended. It showed in 6 runs of 6 with 3,000 to 9,000 files, and not with 300.

**To repeat it.** One node dirties 9,000 files that a second has open, and is paused for 15 s. A program on the second calls `posix_fadvise(WILLNEED)` on each. A third node rewrites another file that is open on the second, which reads it. With no read-ahead that takes 0.1 s.

**Cause.** Each read-ahead keeps its page locked until the holder's lease ends. Purges of those files wait for the pages, and a mount has 64 threads for all purges (`page_threads`, `fuse-coherence/src/lib.rs`). In three samples all 64 were in `folio_wait_bit_common`.

**Not fixed yet.** The fix to try: do not count a thread that is behind a waiting read against its pool's limit, or keep such a file's purge back until its read has ended.

**Test.** It has none. A draft showed a wait of 11 s with 9,000 files, and none with 3,000. It took 50 s and 18,000 descriptors, which is too heavy to run beside other tests.
