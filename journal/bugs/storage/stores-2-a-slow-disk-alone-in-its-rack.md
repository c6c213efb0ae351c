# stores-2: one slow disk that is alone in its rack gives other nodes' writes `EIO`

**Found by** an outside tester of stores and collection (a model).

**How it showed.** `O_SYNC` writes gave `EIO` after 15 s, in 3 runs of 3. Plain saves took 6 to 24 s. `status` exited with 0, and named nothing.

**To repeat it.** Start five nodes in three racks, so that node 2 is in every trio. Delay each of its syncs by 6 s, as with `strace -f -e inject=fsync,fdatasync:delay_enter=6000000`.
For 25 s have four programs on node 0 save files of 100 KiB, on a shard that node 2 does not lead. If the slow node shares its rack, no save takes over 0.5 s.

**Cause.** `next_target` (`chunks/src/write.rs`) finds no trio without the late store, but asks the council for one only if no write is running or it blames a store that is down. This one answers pings, so it is only `Slow` (`chunks/src/peers.rs`).
It is not sick either, since some lane finishes every 6 s, while a write that opens a new segment needs four syncs.

**Fix.** A writer asks for a trio without the late stores once a chunk has waited a second for some members but not all. Such a trio has two members in one rack, so the council would move it back at once, and be asked for another.
It now moves no trio to the avoided node for five minutes, except for a repair. And the limit on spare trios no longer applies when failures have left none that works.

Keeping a trio without each node at all times was the other choice. Its chunks would lack a third rack with no fault at all.

**Cost.** Chunks that go round the slow node are in two racks for five minutes or more.

**Test.** The simulator's `cluster`: `racks::a_slow_disk_that_is_alone_in_its_rack_does_not_hold_saves_up`. It showed the wait, and not the `EIO`.
