# L1+b: `syncfs` with no sure barrier (partly open)

**Found** by reading, and [noted with L1's fix](l1-syncfs-saves-nothing.md).

**How it showed.** On a node that was shown no `/proc/thread-self/wchan`, `syncfs` returned with 100,000 written bytes unsaved.

**Cause.** The holder of barriers needs that file. Without it the mount buffered all the same, as it does before Linux 6.16.

**Fix.** It commits each write, as whenever else no barrier goes up. **Cost:** that commit, on kernels from 6.16 that are built without symbols. [The present barrier](l1-a-tripwire-for-syncfs.md) needs no such file.

**Test.** `calls`: `syncfs::syncfs_saves_on_a_node_that_has_no_wchan`, which failed before.

## What is left

By its source, `wb_writeback` ends a `syncfs` once it has written as many pages as the machine had dirty pages and inodes in use, and it comes to the barrier last.
We tried to show that, by dirtying 3 GiB of mappings just after each call began, beside a second `syncfs`. None of 9 calls ended early. But that machine had 9 GB of other dirty pages, so the trial proves little.

To commit each write beside a large mapping would nearly close it. That rule has been [built before](../../decisions/speed/cliffs-for-small-writes.md), and made small writes over 20 times slower. It has not been brought back.
