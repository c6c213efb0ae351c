# K25, reloads-4: a change of leader purged pages that direct I/O was filling

**Found** as K25 by one failure of `a_foreign_read_into_a_mapping_outlasts_a_call_that_saves_stores_or_is_reported`, and traced by an outside tester of reloads (a model).

**How it showed.** A program read a local file with `O_DIRECT` into a shared mapping that no other node used. Another node was reloaded. `msync` gave `EIO`, and the bytes were gone.

**Cause.** A new term voids a shard's tokens, and `forget_all` purged every open file with them. So did a revocation, and a change that was given up.
But the pages of a file that is open for storing are [owned](../../decisions/correctness/one-owner-of-storable-pages.md). The log names their owner, so every leader has them yielded before their bytes change, and they never rested on a token.

The test met this because a new cluster hands most shards to their preferred leaders after a second, which is when `baton dev up` returns. In 25 starts on one core, the last new term came shortly before
that 24 times, and 0.9 s after it once. The logs of the failed run do not show terms, so for that run this is an inference.

**Fix.** `forget_all` spares owned pages. They go when the session or the daemon ends (`Kernel::yield_all`). A change that is given up may have been made, so it purges its own file.

| Option | Outcome |
|---|---|
| Have `dev up` or the test wait for the leaders to settle | It would hide the bug. Not built. |
| Spare the pages of files that are only read, too | No direct read can be filling those, so their purge loses nothing. And it is what keeps their mappings right if the mount cannot reach the new leader, which goes on without it after a window. The supervisor would have to take that over. Not built. |

**Cost.** None. Dirty pages are no longer written back at a new term.

**Test.** `calls`: `pins::foreign::a_foreign_read_into_a_mapping_outlasts_changes_of_leader`, whose `msync` gave `EIO` before. The finder's case passes with 60 mappings across 12 reloads.
