# F3: two nodes held one exclusive lock, with no fault

**How it showed.** Lock, read, close, open, lock: in most rounds another node then got the lock too. And a lock was refused
after the `close` that ended it had returned.

**Cause.** The kernel sends `RELEASE` only when the file's read-ahead has been answered, which can be after `close`. It names a lock's
owner after the address of the open file, and the next `open` gets the same address. The late release then unlocked that owner,
whose new request was under way.

**Fix.** A lock request first moves its owner's record to the new handle, so that no other handle's release can end it, however
late. And `FLUSH` of a handle with locks waits for that handle's earlier reads, so its release is in the queue when `close` returns.

**Tests.** `fencing`: `a_late_release_does_not_end_the_next_descriptors_lock`, `a_lock_is_free_once_close_has_returned_though_the_kernel_was_reading_ahead`.

**Cost.** Such a `close` waits for the read-ahead.
