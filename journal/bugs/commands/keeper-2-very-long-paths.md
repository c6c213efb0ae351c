# keeper-2: a path of over 4,096 bytes failed every backup

**Found by** an outside tester of the operator's tools and the disks (a model).

**How it showed.** A user moved one deep tree into another. From then on `rsync` gave 23 and skipped all deletions, and each night left a snapshot behind. `baton cp`, `rm` and `import` refused that tree too.

**Cause.** `rsync` names each file by its whole path. The commands walk by descriptors, but limited the path's length to spare their stacks.

**Fix.** The script keeps such paths from `rsync`, and archives their directories with `tar`. It finishes the night, and then exits with 1 and says why. It looks for them on each later night until they are gone.
The commands limit the depth instead, to 2,048 directories. `cp`'s search for sources that it might overwrite used whole paths, and would have missed a deep one, so it walks by descriptors too.

**Tests.** `a_path_that_is_too_long_is_archived_and_reported_and_holds_up_no_other` and `paths_of_over_4096_bytes_are_copied_imported_and_removed`. Both fail without the fix.

## The cure

Those paths were in the archive and not in the mirror. Running `rsync` from inside such a directory could have copied them, but the run from the root could then never have deleted them.
[`baton mirror`](../../decisions/design/mirror.md) replaced the script, and works by descriptors (`a_path_that_is_too_long_is_mirrored_and_restored`).
