# steward-5: the restore opened private directories for a while

**Found by** an outside tester of the operator's tools (a model), in [the fix of steward-3](steward-3-the-restore-read-holes.md), before any release had it.

**How it showed.** During a restore, any user could read a sparse file in a directory of mode 700.

**Cause.** `tar` made the missing directories with mode 755, and `rsync` put that right only later.

**Fix.** `rsync` first copies the directories alone.

**Test.** `a_restore_opens_no_private_directory_and_shuts_no_group_out`, which fails without the fix.
