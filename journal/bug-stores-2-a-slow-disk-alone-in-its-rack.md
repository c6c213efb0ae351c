# stores-2: one slow disk that is alone in its rack gives other nodes' writes `EIO` (open)

**Found by** an outside tester of stores and collection (a model).

**How it showed.** `O_SYNC` writes gave `EIO` after 15 s, in 3 runs of 3. Plain saves took 6 to 24 s. `status` exited with 0, and named nothing.

**To repeat it.** Start five nodes in three racks, so that node 2 is in every trio. Delay each of its syncs by 6 s, as with `strace -f -e inject=fsync,fdatasync:delay_enter=6000000`.
For 25 s have four programs on node 0 save files of 100 KiB, on a shard that node 2 does not lead. If the slow node shares its rack, no save takes over 0.5 s.

**Cause.** `next_target` (`chunks/src/write.rs`) finds no trio without the late store, but asks the council for one only if no write is running or it blames a store that is down. This one answers pings, so it is only `Slow` (`chunks/src/peers.rs`).
It is not sick either, since some lane finishes every 6 s, while a write that opens a new segment needs four syncs.

**Not fixed yet.** The fix to try: ask for a trio without the late stores whenever a hedge is due and has no target. Or keep one trio without each node at all times.

**Test.** The simulator's `cluster`: `racks::a_slow_disk_that_is_alone_in_its_rack_does_not_hold_saves_up`, which is expected to fail. It shows the wait, and not the `EIO`.
