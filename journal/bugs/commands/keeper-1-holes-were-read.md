# keeper-1: one vast sparse file stalled the backup

**Found by** an outside tester of the operator's tools and the disks (a model).

**How it showed.** After a user's `truncate -s 8T`, nothing new reached the vault. Ending the run left its mount, so the next night failed too.

**Cause.** `cat` and `rsync` read holes. So did `baton cp` and `baton import`.

**Fix.** A file of 100 MB or more that is three quarters holes goes to a directory beside the copy by `tar -S`, which seeks. `rsync --link-dest` then puts it in place. The old copy stays until the new one is whole.
The script first unmounts what a killed run has left. The two commands use `SEEK_DATA` after each block of zeros, and a comparison skips only what is a hole in both files.

**Options.** Leaving such files out would have stopped copying what was copied before. `--max-size` would also leave out large files that have no holes.

**Cost.** The vault needs a shell, `tar` and `find`. [Restoring](steward-3-the-restore-read-holes.md) had the same fault.

**Tests.** `the_backup_reads_no_vast_hole_and_clears_the_mount_of_a_killed_run` and `vast_holes_are_neither_read_nor_taken_for_equal_to_data`. Both time out without the fix.
