# R10: three disks that filled at once stopped the whole tree

**How it showed.** Another program took every free byte of three of five disks at once, and any that was freed. Calls on all nodes then waited, reads too, and gave `EIO` after 15 s,
until the room was back. Nothing was lost.

**Cause.** A shard's log reuses its space only after a checkpoint, and a checkpoint needs new pages in the state file, so on a disk with no byte left it waited. The log then filled, and
waited to grow. With three such voters, a group had no majority that could write. Refusing to grow does not spare the log: refusals, truncations and write tokens are entries too.
The reserve was only free space that the node left alone, so it was any program's to take.

**Fix.** Each storage node holds a *ballast*: allocated space in a file with no contents (`os/src/disk/ballast.rs`). When a write to a log or a state file is refused for want of room,
a slice is let go and the write is made again. Free space goes back to the ballast first. Checkpoints come often enough for the ballast to pay for one
(`consensus/src/store/space.rs`). The shards refuse to grow meanwhile, so after a few checkpoints they reuse their own pages, and need no more.

On ext4 disks of 256 MiB, with three filled for 50 s and then all five for 20 s, ten programs got `ENOSPC` and no other error, and no call took over 0.6 s. The nodes used
2 MiB of their 5.7 in the first 10 s, and under 0.1 MiB after that.

**Found in review.** At first the file had no name, and went with the process. So a reload or restart on a full disk handed it to the other program, and after three of those
the tree stopped as before. It is now `.ballast` in the data directory, and stays there.

**Tests.** `shortages`: `disks::three_disks_that_another_program_fills_at_once_stop_no_read` and `three_full_disks_stop_no_read_after_their_nodes_have_restarted`. In `baton-consensus`: `room::a_group_goes_on_when_another_program_takes_every_disks_last_byte`.
That replaces a test which required that a full disk put its checkpoints off, and that a node follow its groups although they can do without it: the causes of this bug and of [R1](r1-filling-the-cluster-stops-it.md)'s last.

**Cost.** A fortieth of each storage disk, 1 GiB at most, also while the node is stopped. Disks under 2 GiB have more checkpoints.

**Its size.** At first it was 32 MiB at most, whatever the checkpoints might have to copy. It is now as large as the state file, from 32 MiB to 1 GiB, and a metric and an alert say when part of it is missing.
A flat 1 GiB was rejected, since 40 nodes of a demo on one disk would then hold 40 GiB for nothing. How much longer a large one lasts was not measured.

**When the ballast is gone.** The other program may win a slice: under a filler that never stopped, a ballast of 5.5 MiB shrank by 0.2 MiB in three minutes. After the last, the tree stopped as before.
So the log and the state file now each keep 4 MiB allocated ahead of what they have written, at most an eightieth of the disk, and a trim leaves as much. That is never let go. An [exhausted](rebuild-2-renames-stop-a-full-cluster.md) shard
does not grow and makes small checkpoints, so it uses the same pages again. It costs a few `fallocate` calls for each checkpoint.
`disks::three_full_disks_stop_no_read_once_their_ballast_is_used_up` gave `EIO` before. It passed 7 runs of 7 afterwards, and once with 70 s in place of its 12.

On a disk of over 320 MiB a node still counted on the ballast that it had lost, and let a checkpoint owe up to all of those 4 MiB. It now goes by what is left of it, and so owes a quarter at most.
That was found by reading. Its test checks only the sum: `a_large_disk_with_no_ballast_owes_only_what_its_allocated_pages_can_pay_for`.

**Still open.** We allocate the lowest unwritten pages, and redb is only likely to take those. A node with no ballast still waits for room if it owed more than that to a checkpoint when the disk filled. So does one that first ran on a disk with nothing free, or has
no `fallocate`. Serving reads with no write at all was not built.

**The warning.** `init` and `join` tell a storage node if anything else is on its data directory's file system: any other name on the way up to the mount point but `lost+found`, or a mount of only a part.
That is never a false alarm, but misses datasets and thin volumes that share a pool. It is no refusal, because a render node often has one disk. Comparing the space in use with ours was rejected: an empty scratch directory uses none yet.
`enrol`: `a_storage_node_is_told_if_its_data_shares_a_file_system`. It prevents nothing, so the bug stays open.

**What failed.** Leaving the refused bytes out of a refusal's entry, with longer logs. That only put the stall off.
