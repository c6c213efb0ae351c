# A cache of rows in front of redb

**Problem.** Of the 65 µs that a cold `stat` cost a leader, 22 went on searching redb's cached pages and decoding. A table remembered 2,048 rows, and forgot them all when it was full.
A change read and decoded the same inode many times, and each deletion searched the lower layers.

**Choice.** Each table has a hash table of small rows in two generations (`consensus/src/row_cache.rs`). A write updates its row. A row also knows that no lower layer has its key,
until the next checkpoint begins, so deleting a short-lived key needs no search. The last few hundred inodes are kept decoded.

**Gains.** These are of two prototypes on 0.3.1, on five cores of a busy virtual machine. The version that was kept has not been timed by itself.

| Change | Gain |
|---|---|
| The hash table, from profiles, together with [leaving extents out of lookups](cheaper-lookups.md) | redb and decoding took 7 µs of a lookup, not 22 |
| Inodes decoded once, with fewer copies in encoding | 7 to 10% of a leader's time for a file, as 400 clients created files in one directory |

**What was dropped.**

- One prototype emptied the cache at each checkpoint, which would have undone the other's gain.
- Together they kept up to 440,000 rows for each leader, with a decoded copy beside each inode's, and outside any setting. That is well over 100 MB by estimate.
  Now a node's replicas share half of `metadata_cache_mib`, by bytes: a quarter equally, and the rest among the leaders. The shares are worked out at every tick.
  The default went from 64 to 128 MiB, so that redb's own cache is as large as it was.

**Tests.** `consensus/src/tests/row_cache.rs` compares cached reads with scans and with a model. The machine of `consensus/tests/groups` compares them at every entry,
so all tests of elections, snapshots and crashes do too.
