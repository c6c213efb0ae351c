# record-2: `fsync` succeeds after a live node has dropped mapped writes (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Node A dropped mapped writes, as in [record-1](record-1-an-outage-drops-mapped-writes.md). Node B had the file open throughout and had written nothing. Its `fsync` succeeded, with the old bytes in the file.

**Cause,** by reading. `lose_stores` notes the loss only on its own node. The shard counts a forfeit of pages only when the owner's session ends (`shard/src/state/forfeits.rs`). Stores that are dropped for `ENOSPC` should go the same way, so mending record-1 does not mend this.

**Fix to try.** Log a forfeit when pages are lost, and fail `SaveStores` until it is logged.

**Test,** which is expected to fail: `outages::another_nodes_fsync_does_not_succeed_with_such_a_store_dropped`, in the suite `mappings`.
