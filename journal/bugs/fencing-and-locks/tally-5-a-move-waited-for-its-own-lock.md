# tally-5: a directory's move waited for its own lock

**Found by** an outside tester of waits (a model), who also traced it.

**How it showed.** One node moved a directory to another parent, while another changed its mode and removed it. The move stood for 16 s, with both parents, and gave `EIO`.

**Cause.** `vfs_rename` checks the directory's permissions with the parents' locks. That `GETATTR` waits until a thread of ours has seen the new mode in the kernel.
The thread went by the directory's path, found the name false, and needed the parent's lock to look it up again.

**Fix.** It opens the directory by its id, which takes no lock. That ends the name's lifetime, so a `chmod` costs each other node one more lookup.

**Test.** `coherence`: `crossings::a_move_that_loses_to_a_chmod_and_a_removal_finds_nothing`, which failed before.
