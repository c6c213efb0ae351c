# keeper-6: `fallocate` was charged for the hole before its range

**Found by** an outside tester of the operator's tools (a model). It came with [the judging of `fallocate`](quota-open-unlinked-files.md), so 0.3.0 does not have it.

**Seen.** 4 KiB at an offset of 1 GiB gave `EDQUOT` under an empty quota of 20 MiB.

**Cause.** The shard was told only the new size.

**Fix.** It is told where the range begins. That needs format level 8, and below it `fallocate` is not judged, as in 0.3.0.

**Test.** `fallocate_asks_no_room_for_the_hole_before_its_range`, which failed before.
