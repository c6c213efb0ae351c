# steward-4: one file that rsync could not copy held up the rest of the backup

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** A user made 1,100 nested directories, or set an extended attribute of 6 KB while the vault was on ext4. Each night then exited with 23 before it had copied any sparse file.

**Cause.** Every step was fatal. And the script judged a path only by its bytes, but `rsync` 3.5 also stops at about 1,024 levels.

**Fix.** After `rsync`'s exit code 23 the script still copies the sparse files, and only then exits with it. It does not record that night, so the next compares everything. A path of 900 levels goes into [the archive](keeper-2-very-long-paths.md).
A full run sets a sparse file's old copy aside with `cp -al`, since the second `rsync` that did so would have failed in the same way.

**Options.** Going on to the end would delete the last good copy of a file that was moved and could not be copied.

**Tests.** `a_file_that_rsync_cannot_copy_is_reported_and_holds_up_no_other` and `a_path_of_too_many_levels_is_archived_and_reported`. Both fail without the fix.
The second first restored the tree too, which took `rsync` over eight minutes in a debug build on a loaded machine.
