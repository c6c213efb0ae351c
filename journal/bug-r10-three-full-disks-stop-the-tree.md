# R10: three disks that fill at once stop the whole tree (open)

**How it shows.** Another program takes every free byte of three of five disks at once, and any that is freed. Calls on all nodes then wait, reads too, and give `EIO` after 15 s.
A few seconds after the room is back, all is well. Nothing was lost in any run.

**When it began.** On a885b0b the same script got `ENOSPC` for writes and answers for reads, in six tries of six. On e9546af and 3771307 the tree stalled in eight of nine.

**Cause.** Not proved. Since [R1's fix](bug-r1-filling-the-cluster-stops-it.md) a node that is nearly out of room stops following its groups unless they need it. Three may decide that at the same moment.
Their logs show the shard role waiting for the shortage to pass.

**Fix.** Not yet attempted.

**Test.** `three_disks_that_another_program_fills_at_once_stop_no_read`, in the `shortages` suite, is expected to fail.
