# record-2: `fsync` succeeded after a live node had dropped mapped writes

**Found by** a tester (a model), on 0.4.0.

**Seen.** Node A dropped mapped writes, as in [record-1](record-1-an-outage-drops-mapped-writes.md). Node B had the file open throughout and had written nothing. Its `fsync` succeeded, with the old bytes in the file.
Stores that are dropped for `ENOSPC` or direct I/O went the same way, so mending record-1 only hid this.

**Cause.** The loss was noted only on its own node. The shard counted a forfeit of pages only when the owner's session ended.

**Fix.** From level 10 the mount has the shard log the loss as a forfeit (`Change::LoseStores`). Until that is done it answers no `SaveStores`, ends no yield and does not disown the file, so no `fsync` can get past it.
A node that has itself written is [usually spared a forfeit of pages](l5-fsync-left-another-nodes-writes.md#telling-writers-of-pages-tried-and-removed), since most have lost nothing. This one has, so the inode marks it (`Forfeits::last_known`), and writers are told too.

Taking the write token and returning it with `has_lost` would have needed no new level. But it recalls every reader's token, and writers would not have been told.

**Tests.** `kept_stores::each_other_mounts_fsync_fails_once_for_stores_that_a_live_mount_has_dropped` in the simulator, and `stores::another_nodes_fsync_fails_once_for_stores_that_found_no_room` in the suite `room`.

**Cost.** A byte in each inode and view, and a commit for a loss. A loss that an `fsync` has itself brought about can fail that descriptor twice: once with its cause, and once with `EIO`.

**What is left.** An appender is still never told, by choice. Below level 10 nobody is.
