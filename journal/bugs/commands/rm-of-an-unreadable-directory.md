# `baton rm -r` failed on an empty directory of mode 0

**Found by** an outside tester (a model), as a lead.

**How it showed.** It gave "Permission denied" to the directory's owner, where `rm -r` succeeds.

**Cause.** It listed every directory before removing it, which takes a right that `rmdir` does not.

**Fix.** If it may not list one, it tries `rmdir` all the same.

**Test.** `bulk`: `an_empty_directory_is_removed_though_it_cannot_be_read` failed before.
