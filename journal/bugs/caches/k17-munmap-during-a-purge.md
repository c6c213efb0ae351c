# K17+a: `munmap` after `close` saved nothing during a purge (partly open)

**Found** by reading. The manual listed it.

**How it showed.** While another node kept taking the pages of an unrelated file, 36 of 200 such calls returned with their stores only buffered.

**Cause.** A write-back is all that `munmap` waits for, so it is answered after its commit. But a purge sends pages one by one, and a commit for each would take minutes. So no write-back waited while the node purged any mapped file.

**Fix.** Each waits, and the count of purges has gone. After 16 write-backs in a row during a purge, a thread opens the file and has the kernel write all its dirty pages back together (`ops/flusher.rs`).

| Option | Outcome |
|---|---|
| Skip the commit only during a purge of the same file | It leaves the bug. Not built. |
| Skip it while the file has another dirty page | Another thread's store could then let a `munmap` go early. Not built. |

**Cost.** A long purge of such a mapping makes at least 16 more commits. Its `open` shows to `inotify`, and breaks a write lease.

**Tests.** `mappings`: `refreshes::munmap_after_close_saves_stores_while_its_node_purges_another_file`, which failed before, and `refreshes::a_purge_of_a_mapping_that_has_outlived_its_descriptor_takes_no_commit_for_each_page`, which guards the cost.

## What is left

`munmap` cannot report that the shard is out of reach: `fuse_vma_close` returns nothing. Before Linux 6.16 it [waits for no answer at all](k17-munmap-did-not-settle.md#before-linux-616), so the first test is expected to fail there.
