# leads-13: `--restore-all` exited with 0 before its names were on the disk

**Found by** a tester (a model), on 0.4.0.

**Seen.** After a power cut just after the exit, 18 to 20 of 110 names were missing.

**Cause.** Each file was synced before its rename, and nothing after it.

**Fix.** The restore syncs the file system before it removes its marker, and again after. That is two calls of `syncfs`.

**Test.** `a_restore_syncs_its_names_before_and_after_it_removes_its_marker`.
