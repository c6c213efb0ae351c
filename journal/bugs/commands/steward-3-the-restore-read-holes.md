# steward-3: restoring the backup read every hole, and left the archive out

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** With a sparse file of 8 TiB in the vault, the new tree was still empty after a minute. The steps never mentioned `farm.deep.tar`.

**Cause.** The restore was one `rsync`, which reads holes.

**Fix.** `tar -S` brings the large sparse files first. `rsync` then finds them up to date, and sets their directories right. The archive is unpacked last.

**Options.** `tar` alone would drop sockets, and could not go on after an interruption.

**Tests.** `the_backup_reads_no_vast_hole_and_clears_the_mount_of_a_killed_run` now restores too, and times out without the fix. [steward-2's](steward-2-a-file-too-long-for-the-vault.md) covers the archive.

## Lost files

The steps for [restoring what was lost](../../../docs/runbook.md#restoring-what-was-lost) used `rsync` alone, so they read the holes of a sparse file that is among the lost (`restoring_a_ruined_file_reads_none_of_its_holes`).
The tester reported that as steward-8. Two cures were thought through, and neither was built. `tar` straight into the tree leaves half a file if it is interrupted, which the next run would keep.
`tar` into a directory apart, and then `--link-dest`, as the backup does, cannot link across a quota's edge, and does not go with the `-I` that a damaged file needs.
[`baton mirror --restore-lost`](../../decisions/design/mirror.md) replaced those steps, and reads only the extents in its index.
