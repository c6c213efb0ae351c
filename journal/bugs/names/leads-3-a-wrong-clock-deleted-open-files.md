# leads-3: a wrong clock deleted a sleeping workstation's open files

A tester (a model) found it in 0.4.0, from a lead in a review of the design.

**How it showed.** A workstation slept with files open, and another node replaced them. One leader's wall clock was four days off for 25 s, and its shard changed leader. Twelve minutes later the descriptors gave `ESTALE`.

**Cause.** One leader logged the end of the three days by its wall clock, and the next read it by its own. No time was left, so the record was dropped.

**Fix.** From level 10 the log has the time that is left, which the leader lowers each hour by its steady clock. A record without that counts as three whole days.
Starting the three days afresh under each leader needs no new field, but a shard whose leader changes every other day would keep a dead node's files for ever.

**Cost.** One entry an hour, for each absent mount that has files open on a shard. Each change of leader adds up to an hour to the wait, and the time that the cluster is off does not count. Below level 10 each change starts it afresh.

**Elsewhere.** Every other use of a wall clock was read. Only [the schedule of snapshots](../snapshots/leads-9-a-jumping-clock-dropped-snapshots.md) deleted or gave up anything by one.
The others date files, events and names, rank rival renames, lengthen the lifetimes of old names within a cache lease, and say how overdue a scrub is. The feed is trimmed by size, invitations expire by the steady clock, and certificates ignore the date.

**Test.** The simulator's `wall_clocks::a_sleeping_workstation_keeps_its_open_file_through_a_jump_and_a_change_of_leader`.
