# bulk-1: a removal under a snapshot filled every disk

**Found by** a tester (a model), on release 0.4.0, from a lead of [load-4](load-4-a-truncation-under-a-snapshot-filled-every-disk.md).

**How it showed.** In a cluster that refused large files, `rm` of 256 files with 180 kB of extended attributes each succeeded. Six seconds later no disk had a byte free, and the tree had stopped.

**Cause.** One `Discard` took 256 orphans, and moved the attributes of each to an old version: 46 MB from an entry of a few kB. It never looked at the room.
Reaping did, once a tick, and then went on until its queue was empty.

**Fix.** Both take [one step's worth of bytes](../../decisions/failover/steps-that-wait-for-room.md) at a time, and look at the room before each. An orphan whose old versions would not fit stays in the queue.
Those that no snapshot has pass it, so deleting still frees a full cluster.

**Tests.** The simulator's `full_under_snapshots::removed_files_wait_for_room_and_give_theirs_back_with_the_snapshot`, and `baton-shard`'s `state::tests::bounds::so_does_reaping`.
In the tester's case the fullest disk now stops at 7 MiB free, with its ballast untouched.

**Cost.** A removal can still take a cluster from refusing large files to refusing new names. An orphan that was passed over keeps even its newer data, and may wait for its grace period of ten minutes.
