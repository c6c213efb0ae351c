# runbook-1: a data disk that was mounted after its node had started

**Found by** an outside tester of the runbook (a model).

**Seen.** With `nofail` in fstab, a disk can be mounted over `data_dir` just after the node has opened the empty directory beneath. The node wrote its new identity
to the hidden directory and everything else to the disk, whose good replicas it set aside. `status` said safe. At the next start that disk counted as an old one. After three such boots, a restart formed no council.

**Cause.** `DataDir` went by path for every call, while the identity's file stayed open.

**Fix.** `DataDir` opens the directory once, and reaches every file through it. Each stamp of the identity first checks that the path still names that directory, and the node stops storing if not.
A stamp is the node's word that it would come back with this disk, and one is made before the node is let in and every 2 to 10 s after. The unit also waits for a mount at the default `data_dir`.

**Options.** Keeping to one directory is not enough by itself: the node would vouch for a directory that its next start cannot see.
`RequiresMountsFor=` would leave a machine with a failed disk without the tree, though its mount needs no disk.

**Cost.** One `stat` for each stamp, and one descriptor.

**Tests.** `a_disk_that_is_mounted_after_its_node_has_started_is_untouched_and_does_not_count` and `a_directory_that_takes_the_path_is_noticed_and_never_touched`.
