# keeper-7: a node trusted a size that never reached the disk

**Found by** an outside tester of the operator's tools and the disks (a model).

**How it showed.** Thin volumes under XFS were full for a few seconds, while the logs grew. The nodes stored again, and `status` said that any two might fail. After a clean stop and a remount, each said `the log file has been cut short`, and the cluster stayed down.

**Cause.** XFS records a larger size when a write that reaches it succeeds. After a failed one, only the size in memory has grown. `reconcile` dropped the pages and left that size, and each later frame recorded it.

**Fix.** `reconcile` writes the last byte again, and syncs. It runs at every start, whichever error the sync gave. If that byte cannot be read or written, it truncates the file to its own size, which XFS always logs (`xfs_setattr_size`).
Truncating in every case is simpler, but frees the room that is allocated ahead.

**Elsewhere,** by reading. The state file and the identity get their sizes from `ftruncate`, and the ballast from `fallocate`, which are logged at once. Segments and the seal grow by writes, so an unconfirmed chunk that ends in zeros could have been kept beyond the true end. Both go through `reconcile`.

**Cost.** One more write and sync for each such file, at a start.

**Test.** `a_size_that_a_failed_sync_left_in_memory_is_saved`, on a real XFS. Without the fix, 4,210,688 bytes become 16,384.

## `status` took those nodes for absent

A node that cannot use its disk runs no agent, and `status` asked only the agent. It now says "answers, but cannot use its disk". `status_does_not_take_seats_with_damaged_metadata_for_absent` fails without that.
