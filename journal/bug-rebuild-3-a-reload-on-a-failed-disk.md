# rebuild-3: a reload on a failed disk ends a working mount (open)

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** `baton reload` said "the node has not come back". Calls hung for 60 s and then gave `ENOTCONN`, and the node could not mount again. It showed in 2 runs of 2 on ext4, and on XFS. Each package upgrade runs a reload.

**To repeat it.** Put one node's data directory on a loop device, and shut its file system down with `FS_IOC_SHUTDOWN`, so that it gives `EIO`. The mount goes on working. After 8 s reload that node, with a file open for writing.

**Cause.** `probe_disk` (`baton/src/node/ending.rs`) ignores errors, and `DataDir::vet` (`os/src/disk.rs`) passes a directory that it cannot look at. But the successor and each stand-in must lock it (`occupy`, `baton/src/node.rs`), and exit.

**Not fixed yet.** The fix to try: if locking gives an I/O error, start with `NoDisk` and stand aside, as for a foreign disk. That would cover restarts and crashes too. At least refuse the reload.

**Test.** `shortages`: `disks::a_mount_outlasts_a_reload_on_a_disk_that_has_failed`, which is expected to fail.
