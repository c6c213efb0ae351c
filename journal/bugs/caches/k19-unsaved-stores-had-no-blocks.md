# K19: `stat` and `futimens` took no account of unsaved stores

Found by a tester of the mount.

**How it showed.** A sparse file was filled through a mapping. Until the pages were written back its `st_blocks` was 0, so `tar -S` on the same node archived zeros, with no error.
And a time that was set after a store was replaced when the page was written back at `close`.

**Cause.** The daemon hears of a store only by its write-back.

**Fix.** A `stat` counts at least the pages that programs on its node may have stored into. Setting the modification time first has the kernel write them back, as an unlock does.

**Cost.** `st_blocks` is too high while holes have been read through a descriptor that can write, until their pages are purged or the file is closed. Setting the time of a mapped file purges its pages.

**Tests.** `mappings`: `stores::unsaved_stores_into_a_hole_count_among_the_files_blocks` and `a_time_that_is_set_after_a_store_outlasts_its_write_back`.
