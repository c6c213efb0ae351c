# keeper-3: the backup gave a file another's mode

**Found by** an outside tester of the operator's tools and the disks (a model).

**How it showed.** A hard link was replaced by an equal copy with another mode. The run that compares everything left the two linked in the vault, and exited with 0.

**Cause.** `rsync -H --checksum` parts no link in the destination whose contents are right.

**Fix.** Once the contents are equal, the script lists the links on both sides. It removes each name in the vault that is linked to a first name that its original is not, and a last pass copies those again. The contents stay under the first name throughout.

**Options.** `rsync -I` parts them too, but would move the whole vault to `before-backup-TIME`.

**Test.** `the_run_after_a_failure_parts_a_link_that_has_become_a_copy`. Without the fix, 25 names differ.
