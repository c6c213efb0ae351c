# C3: `fsck` and the scrub verified the page cache

**How it showed.** One bit was flipped on a device, beneath its cached copy. A full `fsck` said that all was well. A reboot and two
lost disks then cost the file.

**Cause.** `segment::verify` made buffered reads.

**Fix.** It reads the slot and the image with `O_DIRECT` (`Disk::read_device`). Dropping the cached pages first would empty the
cache that programs read from, and Linux ignores that advice for dirty pages, so it is used only where there is no direct I/O.

**Test.** `rot_beneath_a_cached_copy_is_found_and_mended`. The simulated disk can now rot beneath its cache.

**Cost.** Two reads of the device for each chunk that is verified, even one that was just written.

**Found in review.** The wrapper that [waits out shortages](../space-and-shortages/r4-a-shortage-stops-storage-for-good.md) did not pass `read_device` on, so on real
nodes the trait's buffered default ran in its place. It is passed on now, and the trait has no default. Test: `a_role_can_read_the_device_beneath_the_cache`.
