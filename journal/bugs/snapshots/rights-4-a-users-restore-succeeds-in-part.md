# RIGHTS-4: a user's restore succeeds with files missing (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A purge of old files removed one from `.baton-restore-*`. The restore exited with 0, with 1,499 of 1,500. Root's fails, as it should.

**Cause,** by reading. `by_copying` renames the draft with no second look (`baton/src/tree/restore.rs`).

**Fix to try.** Compare each directory's names with the snapshot's before the rename.

**Test,** which is expected to fail: `restores::a_users_restore_does_not_succeed_with_a_file_that_was_purged_meanwhile`, in the suite `guards`.
