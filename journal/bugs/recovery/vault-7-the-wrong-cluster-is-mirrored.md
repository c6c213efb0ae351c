# vault-7: a path on another cluster's mount backs up the wrong cluster (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** On a machine with two trees, `baton mirror /mnt/second/show DEST` with no `-c` copied the first cluster's `/show`, and exited with 0.

**Cause,** by reading. The command keeps only the names from `paths::locate`, and never asks whose mount it is (`baton/src/mirror.rs`).

**Fix to try.** Refuse a mount that is not of the configuration's cluster.

**Test,** which is expected to fail: `mishaps::a_path_on_another_clusters_mount_is_not_taken_for_this_ones`, in the suite `runbook`.
