# A truncation's reply undid a refresh

**Found by** `lapses::no_old_end_shows_after_truncations_that_have_outlasted_the_window`, in `mappings`. On two cores it failed in 1 run of 17 with 0.3.0's daemon.

**How it showed.** A node was stopped during `ftruncate`. Another lengthened the file and synced it. Once the first was back, and its call had returned, `sendfile` there gave the old end.

**Cause.** The truncation had frozen the size, so the refresh raised it by a rise. A truncation waits for rises, and answers with the newest attributes that a refresh has recorded.
But the refresh recorded them only after it heard that its rise had landed, and the truncation heard first. Its reply set the size back, and 50 µs later the refresh vouched for the file. A build with three more log lines showed that order.

**Fix.** A rise records its attributes as it begins (`start_rise`). By reading, attributes from a write token that had since been lost could also win over newer ones in that reply. They no longer do.

**A wrong guess.** The failure first came just after the fix of [K25](k25-a-new-leader-purged-owned-pages.md), and we suspected that.

**Cost.** None.

**Test.** The one above, unchanged. We found no way to force the order. A script of its first round, with 32 files, showed the bug in 5 runs of 40 before, and in none of 40 after.
