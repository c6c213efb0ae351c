# A snapshot used up its sender's disk

**How it showed.** The simulator's `full_disks::longer_names_do_not_stop_a_full_cluster` failed when the cluster's map became one byte shorter, which gave its seed a new history. Node 0 stopped with `ENOSPC`.
It had had 2,912 KB free for 13 s of checkpoints. It then lost all of that in 0.5 s, while it was sending a table to a node that had dropped its own and did not take the new one.

**Cause.** The sender holds a view of its table, and redb uses no page again while an older reader lives. So each checkpoint took new room, though each kept to its credit.
A receiver that has no room for a piece does not answer, so the view can last for 20 s. Losing the lead did not end it either, until the next resend.

**Fix.** On a tight disk the sender gives up once the free space is a quarter below the most that it has had during that try. The next two checkpoints trim, since each try would otherwise keep what it had taken. Raft asks for the snapshot again.
The run was the same up to the first try that was given up. The free space then came back to about 3 MB after each try.

**What failed.** The first version compared with the free space at the try's start. The role had not yet measured what the trim gave back, so the tries began from ever lower figures, and the disk got down to 373 KB.

**Cost.** A leader with a tight disk and many changes may need several tries, and pays two trims for each. Other disks pay nothing.

**Not tried.** A receiver with no room could say so at once. That would not help with one that is merely slow.

**Test.** That test, which fails without the fix. Other causes of `ENOSPC` [remain](checkpoints-filled-the-holes-of-a-trim.md).
