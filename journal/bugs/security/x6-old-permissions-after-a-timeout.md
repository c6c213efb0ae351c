# X6+: an `open` passed by permissions from before a `chmod`

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** A file was mapped on one node, and another made it private. With the first daemon's helper threads stopped for 3 s, a stranger there then opened it.

**Cause.** The kernel checks against its inode, and discards some replies. So a thread of ours brings it the new permissions first. After 1 s, or if no path led to a directory, that counted as done.

**Fix.** A check of permissions waits until the kernel has been seen to have them, and gives `EIO` after 16 s. A directory with no sure path is opened by its id, and so is every spare id (`attributes/permissions.rs`).
To judge each `OPEN` in the daemon would miss walks and `access`, and would leave false refusals.

**Cost.** A `GETATTR` of a spare id takes one more request.

**Test.** `coherence`: `sleepers::a_chmod_binds_a_mount_whose_threads_are_slow_to_tell_the_kernel`, which failed before. The form for moved directories has none.
