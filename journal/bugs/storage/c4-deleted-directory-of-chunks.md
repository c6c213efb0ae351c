# C4: a store whose directory was deleted stayed in service

**How it showed.** `store/segments` was removed under a running node. Two minutes later `status` said safe, and two lost disks
then cost a file.

**Cause.** A write that found its segment gone answered "busy", so that the next would begin a new segment. Without the directory
that failed in the same way, for ever, and so no copy could be mended.

**Fix.** If a *new* segment cannot be made for want of its directory, the disk has failed. It is taken out of service, and its
copies are made again elsewhere. The directory is not simply made again: whatever removed it may have removed more.

**Test.** `a_store_whose_directory_is_deleted_reports_its_disk_as_failed`.

**Cost.** None.
