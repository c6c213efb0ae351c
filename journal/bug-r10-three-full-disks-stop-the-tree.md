# R10: three disks that fill at once stop the whole tree (partly open)

**How it shows.** Another program takes every free byte of three of five disks at once, and any that is freed. Calls on all nodes then wait, reads too, and give `EIO` after 15 s.
A few seconds after the room is back, all is well. Nothing was lost in any run.

**What is fixed.** For a while this happened at once, under any load: with [R1's fix](bug-r1-filling-the-cluster-stops-it.md), all three nodes stopped following their groups.
Now they go on in the space that their files already have. That file has the change.

**What is left.** On disks of 256 MB, with a program that keeps saving small files, the tree still stopped in two tries of three. Probably that space runs out, and the groups
have no majority that can write. The cause is not proved, and no further fix has been attempted.

**Test.** `three_disks_that_another_program_fills_at_once_stop_no_read`, in the `shortages` suite, is expected to fail.
