# rebuild-4: two names with one hash give `ENOSPC` (open)

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** Making the second of two crafted names gave `ENOSPC` on an empty cluster, in 2 runs of 2.

**To repeat it.** Make two names of 32 bytes in one directory. Both begin with `b8 fe 6c 39 23 a4 4b be`, the start of XXH3's public secret, and differ only in their next eight bytes.

**Cause.** `Name::cookie` (`wire/src/fs.rs`) is a hash with no key, and `shard/src/state/steps.rs` refuses a collision.

**Not fixed.** Only the first of these was built, with one fixed key ("Try a keyed hash for names"), and run in the simulator. The two names could then share a directory.
But stored disks no longer opened whole: in `crashed_disks_of_format_5_open_whole_with_equal_replicas`, `fsck` found wrong link counts. It was removed. An earlier trial on real mounts showed nothing, since its build was unoptimized and hung on a new cluster too.

| Option | What stands in the way |
|---|---|
| Key the hash for each cluster | It is the one whole fix. But cookies are the stored keys of entries, links and snapshots' versions, so it serves only new clusters, and some 35 places in mounts, shards and commands need the key. |
| Several names in one record | A record needs a bound, and any number of such names can be crafted. They would also share a position, so a listing could skip one. |
| Give the second name the next free cookie | Mounts work a name's position out for themselves, so every listing and binding would have to carry it. |

**Test.** The simulator's `cluster`: `names::two_names_with_one_hash_can_share_a_directory`, which is expected to fail.
