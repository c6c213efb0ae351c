# shards-4: a recovery undid a new directory that had files in it

**Found by** an outside tester of shards (a model).

**Seen.** A `mkdir` returned just before three disks of its parent's shard were destroyed. Frames were saved in the new directory, on a shard that survived. After `recover` they were nowhere, and `fsck --repair` never finished.

**Cause.** A new directory can be used before its own shard hears of the commit. The refounded coordinator had forgotten the commit, and answered "aborted". So the directory's inode was removed from under its names.

**Fix.** When a shard asks about a new directory, it keeps it if the coordinator has been refounded since, or if it has any name in it. The repair then puts it in `lost+found`.

**Options.** Deciding as the entry is applied would need a new level, since replicas must agree. Looking only for names leaves a race with the first create.

**Cost.** A `mkdir` that really failed can leave an empty directory in `lost+found`. A tree that an earlier release has left so is not mended.

**Test.** `files_are_kept_in_a_new_directory_whose_parent_has_forgotten_it`.
