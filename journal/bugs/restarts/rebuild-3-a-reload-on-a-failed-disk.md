# rebuild-3: a reload on a failed disk ends a working mount

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** `baton reload` said "the node has not come back". Calls hung for 60 s and then gave `ENOTCONN`, and the node could not mount again. It showed in 2 runs of 2 on ext4, and on XFS. Each package upgrade runs a reload.

**To repeat it.** Put one node's data directory on a loop device, and shut its file system down with `FS_IOC_SHUTDOWN`, so that it gives `EIO`. The mount goes on working. After 8 s reload that node, with a file open for writing.

**Cause.** `probe_disk` (`baton/src/node/ending.rs`) ignores errors, and `DataDir::vet` (`os/src/disk.rs`) passes a directory that it cannot look at. But the successor and each stand-in must lock it (`occupy`, `baton/src/node.rs`), and exit.

**Fix.** A node that mounts starts with no disk if its data directory gives an I/O error, and stands aside as it does on a foreign disk (`take_disk`). That covers restarts and crashes too.
`baton reload` then exits with "the node has restarted, but does not store". Refusing the reload was the other option, but would have left those two.

**Test.** `shortages`: `disks::a_mount_outlasts_a_reload_on_a_disk_that_has_failed`.
