# scribe-4: a lock fetches no buffered writes into a mapping

**Fixed.** Found by an outside tester (a model). 0.3.1 does the same.

**How it shows.** One node writes with no lock and no `fsync`. Another takes a shared lock of either kind, and loads from its mapping. It got the old bytes in 100 rounds of 100, and in none if the writer had locked too.
The manual promised the new ones.

**Cause,** from reading the code. The lock's `refresh` (`fuse/src/ops/locks.rs`) goes by the committed attributes, and recalls no write token. The mapping follows when the writer commits, within a second or two.

**Fix.** Before its refresh, a lock asks as a read does (`stat_for_read`). The daemon is not told of read-only mappings, so it does that for every open file whose readers have used the page cache, unless the mount owns the pages, which are never old.

**Cost.** The question takes the place of the refresh's `Stat` where the answer brings a token, and there is none if the mount has the token already. Lock files are not read, and a file that is open for reading and writing, as a database is,
has only owned pages, so neither asks. For the rest, a lock costs a live writer its token, and waits for a dead one's lease, even with `F_SETLK`. The read that the lock is for would do both.

**Test.** `coherence`: `pages::a_lock_brings_a_write_that_is_still_buffered_into_a_mapping`.
