# archivist-6: a pass exited with 0 although `DEST/tree` was gone

**Found by** an outside tester of the mirror (a model).

**Cause.** A pass looks only where the tree has changed.

**Fix.** A pass begins with a check of the copy if `tree` is no directory. Damage further down still takes `--check`, since looking for it would read every directory. The manual now says so of the exit status.

**Test.** `a_copy_that_has_been_deleted_is_sent_again_though_nothing_has_changed`.
