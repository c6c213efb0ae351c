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

**A disk that is a moment old.** If both other holders died before it had compared lists, new members were filled from it, their
completion took the dead out of the map, and all three vouched for what they had. No store can tell that from a restart and two deaths,
which must heal. The files can. So a new member that gets no compared list now asks every shard which of the trio's chunks are named
(`store/src/named.rs`). If it has them all, it is complete. If not, the status is "unavailable" until a holder returns, the file is
deleted or the trio is written off.

That alone missed a chunk whose commit was held up until after the shards had been asked. So a chunk's `seq` now shows which version of the map
its attempt began with, and a shard that is asked first logs that it takes no older chunk of that trio. The writer then stores the bytes again.

**A list outlived its store.** The last holder gave its list to two new members, and restarted on a disk that was a moment old while they waited their turn to copy. They took its "not here" for a deletion,
and became complete on the strength of the list. `status` said safe, with the chunk on two dead nodes only. A listed chunk that did not arrive now counts only if its shard says that nothing names it. Otherwise the list is fetched again.
That costs a question to a shard when a rebuild meets a deletion. Test: `a_chunk_that_its_source_lists_and_then_loses_does_not_count_as_copied`.

**Rot that nothing has read** cannot be known. A device does not announce rot, so two runs that differ only in one block's rotting after
its last read look the same to every process. A `status` that exits with 0 in one does so in the other. Reading every copy first would only move
that last read: it is `fsck`, takes hours on full disks, and says nothing of the blocks that it read first. Reading for a second or two would pass the test, whose
cluster has one chunk, and mend nothing.

So `status` says what it does know: since when there may be such rot.

- Each pass took the trios in a new order, and a restart began a new one, so a node that never stayed up for a whole pass had no bound. A pass now goes in order, and its place is saved every 10 s (`store/src/bookmark.rs`).
- Every chunk has been verified or written since the last whole pass began. Each store reports that age, and `status` and the metrics show the worst. A store with chunks and no record, as after an upgrade, says that it does not know.
- At a fixed 8 MiB/s a pass takes 35 hours for each terabyte, so any one limit would be wrong for most disks. A store now reads faster if a pass would take over a week, which is from about 5 TB. An age of three weeks is overdue.

A date for each trio would halve the age that is shown, but needs a record for each, and a rule for trios that arrive. It was not built.
The test that demanded the impossible has been replaced by `rot_is_never_older_than_the_status_says_that_it_may_be`.

**Tests.** `sim/tests/cluster/copies.rs`. Two older tests demanded the old behaviour: that a trio with a ruined chunk completes, and
that the status is safe in the instant after a write-off. They now demand the wait, and its end. The simulator's attritions wipe two
disks as soon as the status allows it; with the stores' doubts switched off (`vouch`), 2 of the first 36 lost data.

**Cost.** Each start lists one other holder of each trio. For up to a second after a start or a change of council leader the web page
says degraded or at risk; the command waits that out, for up to 3 s. It also calls every store once. A trio with a ruined chunk
takes no new member as complete until the file is deleted. Reports and lists have new fields.
A repair that follows a restart with holders away reads through every shard's list of chunks, once for each new member, and is not complete while
any shard is down. A write to that trio that was under way is stored again, or gives `EIO` if it was being written through. Chunks' names are a few bytes
longer. The wire version and the disk format are now 4; disks in format 3 are read.

**Found in review.** One ruined file makes the status "lost", and a node with damaged metadata waited for that to end before it mended itself, even if it
held the good copy. It now goes on once its own disk is not needed. Test: `a_ruined_file_does_not_keep_a_node_from_mending_its_metadata`.

**Healthy stores stayed in doubt.** `a_lost_rack_stops_nothing_and_is_drained_while_dead` failed in one run of four, and a wait in `drain` only hid it.
Killing the rack at once after the start showed four causes. The first three have tests in `store/tests/data_path/rebuild.rs`.

| Cause | Now |
|---|---|
| The first list was asked of a store that was still opening, and waited for for 3 s. A node that died in that time left its fellows uncompared | A store first asks for an empty page, and waits 0.2 s at first |
| A fellow that had compared since it gave its list was asked again only after 30 s | The empty page shows that in the next round |
| A new member was asked the moment the map called it complete, before its own map did, and then not for 5 s | News starts the pauses afresh |
| The leaving holder was let go up to 0.5 s before the report in which the new member vouched. `status` did not wait that out while anything else was moving | Completion waits for that report, which makes each move up to 0.5 s longer (`the_status_stays_safe_while_a_healthy_node_is_drained`) |

**Metadata was left out.** A tester rotted a small file's bytes in one node's `shard/state`. `fsck`, which the runbook prescribes before taking two disks away, exited with 0:
its digests were made from redb's cache and the kernel's. The node found the damage at its next start. After comparing digests, by which time every page in use has been read, `fsck` now has each node
check those pages on its device, 4 MiB to a call. Doing so inside the digest would read the whole file once for each shard, under one timeout. `--quick` skips it, and the council's file is left to its scrub.
Test: `fsck_finds_rotten_metadata_that_the_caches_hide`.

With such rot 15 s old, `status` also said that every *copy* had been verified in the last 3 s. The age is that of chunks, and now says so. Showing the metadata's age too was not built.
For chunks it held: with 143 places of one store rotted, two other disks were destroyed as soon as the age had passed the rot, and every file was read.
