# K24+: a lost read went unreported once its mapping had gone

**Found** by reading, as [what K24's fix left](k24-a-loss-in-a-file-that-nobody-mapped.md#what-is-left).

**Cause.** A file system that takes plain references, as FUSE does before Linux 6.10, can fill a page after its mapping has gone. The witness forgave such an orphan if it lost sight of it, or had no room for it.

**Fix.** It reports the file as *untracked*. That counts as a loss if the file has had a write-back since it was opened for storing. Taking a buffer dirties it, and `munmap` writes it back, so no file that was mapped for such a read is without one.
After a reload that is assumed of each file that has pages, and has had such a descriptor closed.

**Cost.** K24's needless `EIO` can now also meet a file that is no longer mapped, but has stayed open. Why a record outlives its page is still not known.

**Test.** `calls`: `pins::foreign::a_lost_foreign_read_is_reported_though_its_mapping_has_gone_and_the_witness_has_no_room`. It can fail only before Linux 6.10. On 6.1 its `fsync` succeeded in two runs of three without the fix, and gives `EIO` now. We do not know why the third gave it.
