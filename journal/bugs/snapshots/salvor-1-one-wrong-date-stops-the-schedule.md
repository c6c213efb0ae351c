# salvor-1: one snapshot with a future date can stop the schedule

**Found by** a tester (a model), in the fix of leads-9.

**Seen.** The schedule was daily, and the cluster was off each night. After the clock had once been a year ahead, no snapshot was taken, and `status` said nothing.

**Cause,** by reading. `due` measures the wall time from the latest of all snapshots' dates (`council/src/leader/snapshots.rs`). That leaves only the steady clock, which starts again with each leader.

**Fix.** A leader's first snapshot goes by the last one's date, in either direction, as in 0.4.0. Its later ones go by the latest date, so a clock that jumps to and fro still takes none at each jump.

**Test.** `wall_clocks::one_wrong_date_does_not_stop_the_schedule_under_leaders_that_last_less_than_its_period`, in the simulator.
