# salvor-1: one snapshot with a future date can stop the schedule (open)

**Found by** a tester (a model), in the fix of leads-9.

**Seen.** The schedule was daily, and the cluster was off each night. After the clock had once been a year ahead, no snapshot was taken, and `status` said nothing.

**Cause,** by reading. `due` measures the wall time from the latest of all snapshots' dates (`council/src/leader/snapshots.rs`). That leaves only the steady clock, which starts again with each leader.

**Fix to try.** Ignore a date that lies in the future, without letting a clock that jumps to and fro take a snapshot at each jump.

**Test.** None yet.
