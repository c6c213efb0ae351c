# O1: nodes that started once without their disks erased them

**Seen.** Three nodes of eight booted before their data disks were mounted, or were reloaded with a mistyped `data_dir`. Back on their
intact disks they erased their replicas, and saved files were gone for good.

**Cause.** The council voided all that a node held as soon as it showed another disk, even a group's third voter. The real disk was then "another disk" too.

**Fix.**
- A node first says that it lacks its disk (`Disclaim`), which voids nothing. The council takes the new disk only if each of the node's groups has
  three other working voters, and each of its trios another holder. That is checked when the command is applied. The leader also wants those
  others to have reported since the node first asked, because the mark `silent` comes seconds late.
- Until then the node writes nothing. `status` names it, and `write-off` lifts the refusal.
- The shards' files on a distrusted disk move to `set-aside/`, with its identity. The council's log is still erased, and so are replicas whose
  rollback is found while they run, but only once the council has agreed that the groups can do without them.
- Damaged metadata no longer overwrites what an earlier repair kept.
- `reload` refuses another `data_dir`, and no message advises emptying a disk.

**Tests.** `disk_changes` in the simulator's `cluster` suite, and `a_reload_refuses_another_data_directory` on real nodes.
Without the refusal (`sabotage="needed-disk"`), 2 of the first 72 mishap seeds fail too.

**Cost.** One more commit and a round of reports at each change of disk. After three real losses the nodes wait for an operator. `set-aside/` takes
space until it is deleted. The map and the status have a new field each.

**Found in review.** The three other voters were counted in the group's last report, which [may be a swap behind](o4-safe-during-a-swap.md). Three unmounted
disks, one of them the new voter's, were all voided, and the shard never returned. A disk is now also needed while more than two of the nodes that the map names
for a group are out. Test: `unmounted_disks_lose_nothing_when_a_swap_of_voters_is_yet_to_be_reported`.

**A holder in doubt was counted too.** One holder of a trio restarted on a disk that was a moment old, and the other two without their disks. Both disks were voided,
which left nobody to contradict the first. `status` said safe, even after it had said unavailable, and `fsck` called the file lost, although it came back with the disks.
A disk is now needed until some holder in touch vouches for each of its trios. One that cannot compare lists with the missing disks
[asks the files](c2-status-vouches-for-missing-copies.md) instead, so two lost disks still mend themselves. That costs a pass over every shard's list of chunks, and the new disks wait for it.
Tests: `copies::unmounted_disks_stay_needed_while_…` and `copies::a_restart_and_two_new_disks_heal_at_once_…`.

**So was a holder with a damaged chunk.** With one flipped byte on the disk that was left, two unmounted disks were voided although they had the only good copies.
Only a holder that vouches counts now. So while a trio has a chunk that nobody in reach can mend, a new disk for one of its holders waits for `write-off`, or for the file's deletion.
Test: `copies::unmounted_disks_stay_needed_while_the_holder_that_is_left_has_a_damaged_chunk`.

**So was a holder that had just died.** Its last report counted for the two seconds until it was marked silent. With the third holder in doubt, an unmounted disk was voided on the dead one's word,
and `status` no longer asked for it. The holder that vouches must now have reported since the node first asked, as voters must.
Test: `copies::an_unmounted_disk_stays_needed_if_the_holder_that_vouched_has_just_died`.

**A voided disk's good copies were never fetched.** No vouch covers rot that nothing has read, or what befalls the holder next, and an operator may write a disk off. So voiding must lose nothing if the disk returns.
It did, once the trio had moved to other nodes. The returned store waited for three complete members before it offered its chunks, and they could not become complete without its copy. `status` said lost for good,
and advised deleting the file. Such a store now offers its chunks to the complete holders meanwhile, and drops none (`store/src/hand_over.rs`). That has them read again and again, for at most a fifth of the time, until the trio is whole.
`status` and the runbook now say to put old disks back before any file is deleted. An absence seed found it. Tests: `copies::a_disk_that_was_voided_…`.
