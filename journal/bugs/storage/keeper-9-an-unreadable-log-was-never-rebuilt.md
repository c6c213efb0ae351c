# keeper-9: a log that could not be read was never rebuilt

**Found by** an outside tester of the operator's tools and the disks (a model).

**How it showed.** A thin volume under ext4 was full for 8 s. Afterwards reading `shard/log` gave `EIO`, for `cat` too, though new files could be saved. The node never stored again, even after a restart.

**Cause.** Any `EIO` meant a failed disk. Why ext4 refuses that file was not traced.

**Fix.** After a failed start, the log and the state file are read through, each part up to five times. If some parts can be read and others cannot, they are damaged. As for any damage, they are set aside and rebuilt once the cluster can do without them, at most three times.

**Options.** Taking every `EIO` for damage would discard sound replicas after a fault of a cable.

**Limit.** A node that first meets such a part while it runs still stops storing.

**Test.** `one_unreadable_file_is_damage_but_an_unreadable_disk_is_not`, which fails without the fix.
