# C2: `status` said that any two nodes may fail when they might not

**How it showed.** A node started without its segment files, or on a disk that was a moment old. `status` said safe at once, and two
lost disks then cost files. It also exited with 0 while the stores logged that every copy of a chunk was damaged.

**Cause.** It counted the map's "complete" flags on nodes whose *agent* was in touch. No store was ever asked.

**Fix.** A copy counts only while its store vouches for it (`store/src/vouch.rs`), in a report that the agent passes on for 3 s.

| It was wrong when | Now |
|---|---|
| A store had lost files, or its disk was old | At each start it compares lists, and vouches only afterwards |
| A bad copy was known but not mended | It does not vouch, and keeps trying. If no holder can mend a chunk that a file names, the status is "lost" |
| A member was completed without some chunks | The two timers that ended a rebuild's wait are gone, and a ruined chunk never counts as copied. `write-off` now also covers a trio whose living holders lack what only dead ones have |
| A write-off had marked empty members complete | They compare lists first |
| A store hung, or was still opening | It has no report, so it does not count |
| A node had died, or lost files, a moment before | The command asks every store itself before it says safe (`council/src/confirm.rs`) |

`fsck --quick` no longer passes a copy that its store knows to be bad, and `drain` waits until a running node's store is empty.

**What it cannot know.** Rot that nothing has read yet: finding it means reading every disk, which is what `fsck` and the scrub do.
And if a disk goes back by a moment *while* both other holders are away, the new members are filled from it and vouch for what they
got. That cannot be told from a restart and two deaths, which must heal. The absent holders' copies are handed back when they return.
Both have a test in `expected-failures.txt`.

**Tests.** `sim/tests/cluster/copies.rs`. Two older tests demanded the old behaviour: that a trio with a ruined chunk completes, and
that the status is safe in the instant after a write-off. They now demand the wait, and its end. The simulator's attritions wipe two
disks as soon as the status allows it; with the stores' doubts switched off (`vouch`), 2 of the first 36 lost data.

**Cost.** Each start lists one other holder of each trio. For up to a second after a start or a change of council leader the web page
says degraded or at risk; the command waits that out, for up to 3 s. It also calls every store once. A trio with a ruined chunk
takes no new member as complete until the file is deleted. Reports and lists have new fields.

**Found in review.** One ruined file makes the status "lost", and a node with damaged metadata waited for that to end before it mended itself, even if it
held the good copy. It now goes on once its own disk is not needed. Test: `a_ruined_file_does_not_keep_a_node_from_mending_its_metadata`.

**Found later.** `drain` could return just before a new holder vouched for its copies, so `status` then said that only one more node may fail. It now waits for that, up to 15 s.
`a_lost_rack_stops_nothing_and_is_drained_while_dead` showed it in one run of four.
