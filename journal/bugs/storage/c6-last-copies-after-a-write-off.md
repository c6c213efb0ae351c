# C6: after a write-off, `status` said "safe" of last copies, and `drain` gave them up

**How it showed.** Found by a tester of the operator's tools. A trio's three holders died and were written off, and one returned. `status` said
that any two nodes may fail, but killing that one made 13 files unreadable. It also called the three "no longer needed". And if the one that had
returned died during its drain, it was removed for good, with the last copies on its disk.

**Cause.** A write-off called the new members complete, and left no trace. `status` counted only a trio's present holders, and `drain` took a
silent node for an empty one.

**Fix.** The council marks a trio that has been written off, for good. A *stray* is a chunk on a node that is no holder of its trio. A store drops one
only when three members have verified theirs, so until then it may be the only copy. A node that has not said what it stores may have any.

- While a node in touch may have strays of a marked trio, that trio counts as having one copy, and `status` names the node.
- `drain` does not remove a silent node that may have strays of a marked trio, or of one with no usable copy. `--give-up` does, and `status` says what that costs.
- A member hands nothing over, and the planner likes an empty node. So trios are not balanced while such a node is in touch, and repairs choose it last.

`status` still says "safe" after a write-off while the former holders are away: it speaks of the data in reach, and `fsck --lost` lists the rest.

At first a silent node's last report was believed. The tester of the fix killed three holders just after their trio's first write, before they had reported it, and a plain `drain` removed them. No such report now counts for a marked trio
(`a_silent_nodes_last_report_does_not_clear_it_of_written_off_data`).

**A member that has more than the others.** If a repair had no other node to choose, it made that one a member, with its strays. So did putting a member's old disk back after a write-off.
Once complete it counted as an ordinary holder, and the others learned what they lacked only when they next compared lists, within minutes. Killing it within 9 s left up to 16 files unreadable.

- A store that comes to a trio with chunks of it, at its start or as a new member, goes through each other holder's list at once and offers what is not on it (`store/src/share.rs`).
  It vouches only when each holder in touch has verified all of that.
- A marked trio counts as one copy while any member in touch does not vouch for it.
- Writing off *disks* left no mark. It now marks the trios that no other holder could answer for.

| Option | Why not |
|---|---|
| Use the one list that a rebuild fetches anyway | After a restart in the middle of the offers, that holder may have the chunk and the third not |
| Ask the shard first whether the chunk is garbage | The question condemns a chunk whose commit is on its way, and a reload is quick enough to meet one |
| Do it for marked trios only | Stores do not see the mark, and a disk can bring a last copy back without any write-off. They skip trios at epoch 1, which have never changed |

That costs a store, at each start, two more lists of each trio that has ever changed. `a_silent_node_keeps_its_written_off_data_though_a_repair_has_made_it_a_member` and
`an_old_disk_that_is_put_back_after_a_write_off_is_one_copy_until_it_has_shared_its_chunks` failed before.

**Tests.** `after_a_write_off_a_holder_that_returns_is_needed_until_it_has_handed_over`, and the end of
`when_a_trio_dies_for_good_only_its_files_fail_and_fsck_lists_them`.

**Cost.** A new kind of row in the council's table, in disk format 5, and a field of the status, in wire version 6. A write-off by an earlier release has no mark.
Any later move or rebuild of a marked trio shows as "at risk" until it is over. In a cluster
that has ever had a write-off, draining a dead node takes `--give-up` though it has nothing of value.

**On real processes,** a second tester wrote off three disks of nine, put one back, and destroyed it and another as soon as `status` said safe. All nine lost files had been saved by then.

The offers have a cost that was not counted. A node that missed deletions offers that garbage, and holders that have restarted since no longer know it for garbage, so they fetch it. After missing 225 MB in maintenance,
a node took 12 s to be called safe, and 450 MB was copied, which the sweep has to remove again. Release 0.1.0 said safe without that wait.
