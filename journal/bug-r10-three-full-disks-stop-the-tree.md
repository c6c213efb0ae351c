# R10: three disks that fill at once stop the whole tree (partly open)

**How it shows.** Another program takes every free byte of three of five disks at once, and any that is freed. Calls on all nodes then wait, reads too, and give `EIO` after 15 s.
A few seconds after the room is back, all is well. Nothing was lost in any run.

**What is fixed.** For a while this happened at once, under any load: with [R1's fix](bug-r1-filling-the-cluster-stops-it.md), all three nodes stopped following their groups.
Now they go on in the space that their files already have. That file has the change.
On ext4 disks of 3 GB under mixed load, three such episodes then gave `ENOSPC` and no other error, and no call took over 5 s.

**What is left.** On disks of 256 MB, with a program that keeps saving small files, the tree still stops. That is older than R1's fix: a885b0b stopped in three tries of three.

**Cause.** A shard's log reuses its space only after a checkpoint, and a checkpoint needs new pages in the state file, so on a disk with no byte left it waits. The log then fills, and
waits to grow. With three such voters, a group has no majority that can write. Refusing to grow does not spare the log: a refusal is an entry too, for the sake of its receipt, and it
carries the refused bytes. A new cluster's log is only a few MB long. With the log files lengthened by hand to 8 and to 32 MB, the stall came when they had been written to the end.

**What was tried.** Leaving the refused bytes out of the entry. Alone it did not help, as the log had no room to spare. With logs of 8 MB as well, the test's 12 s passed twice,
but in a run of 40 s the logs filled and the tree stopped again: truncations, write tokens and refusals still make entries. That only puts the stall off, so it was not kept.
A fix needs checkpoints that can finish in space that the state file has set aside, or reads that need no group to write.

**Test.** `three_disks_that_another_program_fills_at_once_stop_no_read`, in the `shortages` suite, is expected to fail. It checks only one read at the end, which sometimes succeeds although the writer has stalled.
