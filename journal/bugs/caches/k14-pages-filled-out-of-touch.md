# K14: a node with no window still filled pages, which were old at once

Found by a tester of the operator's tools.

**How it showed.** One node of nine was cut from the council's five seats, but still reached the other three. From the end of its window until the link was mended, a
mapping there was behind another node's `fsync` for most of every half second, in four cuts of four. It also showed with no fault, for up to 66 ms, when a node in
maintenance was evicted.

**Cause.** A mount may ask the shards for 8 s after its last renewal, and it answered the kernel's reads of pages with what they said. Those pages stayed until the
supervisor's next pass. But to everybody else, no window means no pages: a revocation of such a mount settles at once, and the writer's `fsync` returns. For a node in
maintenance the council recorded no window at all.

**Fix.** A mount is *in touch* until the end of the last window that the council has counted for it. The council, the daemon and the supervisor now all go by that time.

- A read of pages waits until the mount is in touch (`read_pages`). If it outlasts that window it is made again, unless there is a new one and no token has been
  voided since: a purge would remove the old bytes, but only after a waiting program had seen them.
- A node in maintenance asks for windows while it has a file open for reading (`RenewWithWindow`), and then caches like any other.
- Two more forms turned up on the way. An `open` brought old pages within reach, after the supervisor had passed the closed file by. And a `stat` or a truncation gave the
  kernel a true size in place of the [inflated one](k3-old-size-and-pages.md), so that `sendfile` reported an old end. So no attributes of a file that is open for
  reading are told out of touch (`is_read_out_of_touch`). Reads that go past the page cache go on, and no longer put an inflation off.
- A refresh can be stuck behind a call that waits for the council. The mount then asks to be revoked, or the writer would wait for its lease.
- The supervisor looks for a new window every 20 ms. At half a second it could overrun a short one.

**Cost.** Those calls wait whenever a node has had no renewal for 2 s, where they used to wait after 8 s. They fail no sooner than before. That befalls healthy nodes too, if the council
takes over 1.6 s to elect a leader. In maintenance the first `open` for reading costs a renewal, and a node that is killed with such a file open holds others up for a window.
The protocol has a new call. While the council's leader is too old to know it, a node in maintenance keeps its lease, but cannot read files.

**Rejected.** Reading again whenever a token has been voided is simpler. But a new leader waits for our acknowledgement, which waits for the page, whose read would wait for that
leader. Planned changes of leader would then stall for a window. And at first the council counted windows for every node in maintenance, so that killing even an idle
one delayed others. The simulator's `a_node_in_maintenance_reboots_slowly_*` caught that.

**Tests.** `mappings`: `lapses::a_node_that_reaches_the_shards_but_not_the_council_*`, `nor_does_it_report_an_old_end_*` and `a_node_in_maintenance_*`. `council`:
`a_notice_waits_for_a_node_in_maintenance_*`. No test forces a read to outlast its window. Nor does any cover a `write` through the page cache, which waits in the
same way, and happens only before Linux 6.6.

**Calls that outlast the window.** The tester of this fix found three more forms, all older than it. Each replaced the inflated size by an old one, after a daemon had been stopped for 3 s.

- A truncation was tested for contact only as it arrived (21 to 32 files of 60, and now none). If its contact has not lasted, it now waits for the next, and stands in for a refresh before it answers (`catch_up`).
- An `unlink` or `rename` knocks to raise the kernel's link count, and that brought the size told last (8 to 43 of 96, and now none). Such a knock is now a *tap*, which the kernel is made to discard while the size is inflated.
  So is the one that brings new permissions.
- A `link` could tell attributes from before the lapse, once contact was back (6 of 96, and now 1). An inflation now supersedes all attributes that were fetched before it.

The cost falls only on calls that meet a lapse, on a file that is open for reading. They wait for a renewal and a `stat`, and a truncation for a purge too. A truncation that has been made fails if no renewal comes.
If the file is open for reading and writing it is answered as before instead, also when dirty pages have held the purge up for two windows: after an error those pages would outlive it.

The tests are `lapses::nor_after_truncations_that_*`, `nor_after_an_unlink_of_a_second_name_*` and, in `fuse`, `attributes_that_were_fetched_before_an_inflation_*`. Without its fix the second fails in about half of its runs.

**The rest went with [a gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md)**, which needs no quiet file and which no reply can undo. Taps and `catch_up` went too, and the two tests below now pass. This is how it stood before.

The supervisor inflates a size only once the file has had no request for 40 ms, since a request may be padding the last page. So on a node that is out of touch, a stream of
`close` or `write`, or of requests that keep retrying, leaves `sendfile` with the old end. To hold all of those back would keep a node from saving its data while it still can.
The test is `lapses::sendfile_does_not_end_early_while_a_program_on_the_cut_off_node_keeps_closing_it`, which is expected to fail.

A truncation that is answered as before, for its dirty pages' sake, leaves the old end until the next refresh or inflation. And a daemon can be stopped between its last check and a reply, or while a knock for the size is out.
That probably explains the one `link` in 96, whose size was old for 19 ms. We did not try to fix it. `lapses::no_old_end_shows_after_a_reply_that_a_pause_has_held_up` repeats that case and is listed as expected to fail, but the gap is so narrow that it passed four runs of four.
