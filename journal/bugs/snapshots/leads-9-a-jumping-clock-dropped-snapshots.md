# leads-9: a clock that jumped to and fro dropped the month's daily snapshots

A tester (a model) found it in 0.4.0.

**How it showed.** The wall clock of the council's leader jumped a day ahead and back, 50 times. After 75 s, 14 of 31 daily snapshots were left.

**Cause.** A jump either way made a snapshot due, and each run of snapshots from one day counted as another day. A clock that kept jumping ahead did the same.

**Fix.** A snapshot is due by the leader's steady clock, or when the wall clock has passed the date of every earlier one by the interval. Hours and days count once each.
From level 10 each snapshot also has a steady time: the last one's, plus the time that has passed, slewed by up to a quarter towards the wall clock's time of day. A snapshot stays if the count by either clock keeps it.

| Option | Why not |
|---|---|
| Only count distinct days | A clock that shows ever new dates still drops the month in 30 snapshots. |
| Count only by the steady clock | After an outage it is out of step for up to two days, and "the first of each day" would be false. |
| Take snapshots only by the steady clock | Each change of leader would delay the next by up to the interval. |
| Drop nothing for a day after a jump | A clock that keeps jumping would fill the disks, and the false days would count afterwards. |

**Cost.** After a jump or an outage, up to twice as many hourly and daily snapshots stay until they age out. A wrong clock can still age them a quarter faster, and each jump to a new latest time uses up one of the recent ones.

**Tests.** The simulator's `wall_clocks::a_clock_that_jumps_to_and_fro_drops_no_daily_snapshot` and `nor_does_one_that_keeps_jumping_ahead`, and two in `council/src/retention.rs`.
