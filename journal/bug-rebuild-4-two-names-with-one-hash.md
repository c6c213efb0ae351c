# rebuild-4: two names with one hash give `ENOSPC` (open)

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** Making the second of two crafted names gave `ENOSPC` on an empty cluster, in 2 runs of 2.

**To repeat it.** Make two names of 32 bytes in one directory. Both begin with `b8 fe 6c 39 23 a4 4b be`, the start of XXH3's public secret, and differ only in their next eight bytes.

**Cause.** `Name::cookie` (`wire/src/fs.rs`) is a hash with no key, and `shard/src/state/steps.rs` refuses a collision.

**Not fixed yet.** The fix to try: key the hash for each cluster. Cookies are stored, so that changes a format.

**Test.** The simulator's `cluster`: `names::two_names_with_one_hash_can_share_a_directory`, which is expected to fail.
