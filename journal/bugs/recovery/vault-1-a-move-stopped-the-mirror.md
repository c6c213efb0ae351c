# vault-1: a move, an `rmdir` and one file that could not be copied stopped the mirror for good

**Found by** a tester (a model), on 0.4.0.

**Seen.** Every pass said that a directory in the snapshot contains itself, even after the file had been deleted.

**Cause.** The commit looked up the file's path, to name it, before it had dropped the removed directory. The moved one then had two parents. The pass stayed pending, and was resumed with the same snapshot each time.

**Fix.** Faults are described after the removed directories have been dropped. And [no pass is resumed with its old snapshot](leads-2-a-stopped-pass-replayed-an-accident.md), so no failed commit can repeat for ever. It costs nothing.

**Test.** `a_file_that_is_too_large_holds_up_no_move_out_of_a_directory_that_is_removed`.
