# `fsck` and the scrub verified the page cache

**How it showed.** One bit was flipped on a device, beneath its cached copy. A full `fsck` said that all was well. A reboot and two
lost disks then cost the file.

**Cause.** `segment::verify` made buffered reads.

**Fix.** It reads the slot and the image with `O_DIRECT` (`Disk::read_device`). Dropping the cached pages first would empty the
cache that programs read from, and Linux ignores that advice for dirty pages, so it is used only where there is no direct I/O.

**Test.** `rot_beneath_a_cached_copy_is_found_and_mended`. The simulated disk can now rot beneath its cache.

**Cost.** Two reads of the device for each chunk that is verified, even one that was just written.
