# CROWD-6, CROWD-7: `msync` and `ftruncate` of a file that all keep open cost the square (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** One store and `msync` from each mount cost N(N−1) refreshes (CROWD-6). Forty `ftruncate`s took 4,903 messages and 5.5 s (CROWD-7).

**Cause,** by reading. The pages or the write token pass from mount to mount, so no two changes share a round of refreshes (`shard/src/leader/{pages,watchers}.rs`).

**Fix to try.** As for [farm-4](farm-4-a-lock-passes-slowly-in-a-crowd.md).

**Test,** which is expected to fail: `crowds::each_stores_into_a_mapping_of_a_file_that_all_have_open`, in the suite `calls`.
