# upgrade-6, runbook-4: lost directories were on no list

**Found by** outside testers of the operator's tools and of the runbook (models).

**Seen.** A repair was interrupted and run again, and 10 of 38 lost directories were never restored. When the root's shard was lost, nothing was. Both times `fsck` said "All is well".

**Cause.** A dangling name was the only trace of a loss. The repair removed it, and said so only on its output. The root has no name at all.

**Fix.** The repair first makes an empty directory `lost+found/to-restore/DIR/NAME`, where `DIR` is the inode number of the name's directory. It notes the root if that shard was refounded on no replica.
Each run lists the noted names that are still absent, and `baton fsck --removed` lists them all. A repair that has run out of rounds now fails, where it could exit with 0.

**Options.**

- A file on the operator's machine is missed by a run on another node.
- A new fix that stores the path takes one commit, not four. But it needs a new level, and a cluster can be lost before its upgrade is finished.
- Paths go stale when a directory is moved back from `lost+found`. Inode numbers do not.
- Counting an absent name as a problem would keep `fsck` from ever passing for a directory that has no backup.

**Cost.** Four commits for each lost name, and four for each directory that had one.

**Tests.** `a_repair_that_is_cut_short_after_any_fix_forgets_no_name_and_leaves_no_litter`, `a_lost_root_is_restored_and_the_backup_is_left_alone_until_then` and `lost_directories_are_restored_and_what_survived_below_them_is_kept`.
