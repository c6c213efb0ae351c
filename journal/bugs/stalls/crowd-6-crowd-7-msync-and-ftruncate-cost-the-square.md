# CROWD-6, CROWD-7: `msync` and `ftruncate` of a file that all kept open cost the square

**Found by** a tester (a model), on 0.4.0.

**Seen.** One store and `msync` from each mount cost N(N−1) refreshes (CROWD-6). Forty `ftruncate`s took 4,903 messages and 5.5 s (CROWD-7).

**Cause.** The pages or the write token pass from mount to mount, so no two changes shared a round of refreshes. And a mount that must lower its kernel's size waits for the file's pages first.
Meanwhile it began one size probe after another, and each of those sent a `Stat`.

**Fix.** A store keeps the size, so a mount whose handles can all write is not refreshed for it. Truncations share their rounds, and no size probe begins beside one that waits for the pages.
See [one file that all change](../../decisions/speed/one-file-that-all-change.md), which also says why SQLite in WAL mode is still slow.

**Tests.** `crowds::each_stores_into_a_mapping_of_a_file_that_all_have_open`, `each_lengthens_a_file_that_all_have_open` and `each_shortens_a_file_that_all_have_open`, in the suite `calls`.
