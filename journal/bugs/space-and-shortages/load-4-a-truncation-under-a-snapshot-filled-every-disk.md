# load-4: a truncation under a snapshot filled every disk

**Found by** a tester (a model), on release 0.4.0.

**How it showed.** Five disks of 400 MiB refused large files. A user truncated a file that a snapshot had: 40 MB in synced records of 16 kB, or 300,000 small pieces.
All disks went from about 18 MiB free to none, and the tree stopped, reads too. Deleting the snapshot, adding machines and restarting did not help.

**Cause.** Room was judged once, by whether the shard could still grow. A step of a cut then moved 2,048 extents to old versions, which is up to 32 MB, and the next step followed with no look at the disk.
The store held entries back by the keys that it had yet to save, and not their bytes. Every replica applies the same entry, so all ran out together.

**Fix.** [An entry writes one step at most, and longer work is weighed first](../../decisions/failover/steps-that-wait-for-room.md). That page also says how a cluster that has stopped comes back.

**The same mistake elsewhere.**

| Work | Now |
|---|---|
| Overwrites, holes and compaction | As truncation. A file that is too dear to replace gets no write token, since buffered writes cannot be refused. |
| Small writes into large inline extents, each of which rewrote 16 KiB | They count towards the step, from level 10. |
| Hundreds of small changes at once, such as `chmod` on files with large attributes, or the entries of a restore | They book their room, and wait for each other when it is short. |
| Recounts for quotas | They wait for room, and take smaller steps on a cramped disk. |
| Pruning a dropped snapshot | It stops at 1 MiB, from level 10. |
| A replica that catches up | It waits for a checkpoint at 128 MiB of unsaved values. |
| Removing files | [bulk-1](bulk-1-a-removal-under-a-snapshot-filled-every-disk.md) |

The feed's trimming only deletes, and already had a bound that follows the disk.

**Tests.** The simulator's `full_under_snapshots::`, `baton-shard`'s `state::tests::bounds::`, and `baton-consensus`'s `room::a_group_outlasts_an_entry_that_no_disk_can_save_until_another_undoes_it`.
Both forms of the tester's case now give `ENOSPC` at once, and use no room.

**Cost.** A nearly full cluster refuses some changes that would have fitted. A commit that trims over 1 MiB of inline extents takes more entries.

**What is left.** A cut can still meet a full disk: when a follower has far less room than the leader, or the writes were buffered before the snapshot. That one file then waits until there is room.
Until `baton upgrade finish`, one entry can still write 16 KiB for each small write that it carries, or 4 MiB for an orphan.
