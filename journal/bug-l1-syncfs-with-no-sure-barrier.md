# L1+b: `syncfs` with no sure barrier (partly open)

**Found** by reading, and [noted with L1's fix](bug-l1-syncfs-saves-nothing.md).

**How it showed.** On a node that was shown no `/proc/thread-self/wchan`, `syncfs` returned with 100,000 written bytes unsaved.

**Cause.** The holder of barriers needs that file. Without it the mount buffered all the same, as it does before Linux 6.16.

**Fix.** It commits each write, as whenever else no barrier goes up. **Cost:** that commit, on kernels from 6.16 that are built without symbols.

**Test.** `calls`: `syncfs::syncfs_saves_on_a_node_that_has_no_wchan`, which failed before.
