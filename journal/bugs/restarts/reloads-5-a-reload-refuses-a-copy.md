# reloads-5: a planned reload gives `copy_file_range` `EPERM`

**Found by** an outside tester of reloads (a model).

**How it showed.** A copy of what was new in a growing file failed within eight reloads, in 5 runs of 5.

**To repeat it.** For each of eight files, one program appends a line every 50 ms, and another, on node 1, calls `copy_file_range` from its position as often. Reload node 1 once a second. The appenders may be on node 1 too.

**Cause,** by reading. A reload doubts every open file, and shuts the gate. `vouch_for_size` (`fuse-coherence/src/lapse.rs`) records any growth between the doubt and the refresh as hidden, even if the doubt never fell due, or this node wrote the bytes.
`check_copy` (`fuse/src/ops/gate/copies.rs`) then refuses a copy that begins there.

**Fix.** Bytes count as hidden only if the refresh ends after other nodes have stopped waiting for it. From level 8 the handover has that time. A reload that outlasts it, 1.6 to 2 s with the refresh that follows, is a lapse like any other
([K3](../caches/k3-old-size-and-pages.md)). In a development build a reload took about 0.3 s.

**Cost.** None.

**Test.** `restart`: `copies::copies_of_a_growing_file_go_on_through_reloads`. With the fix it passed 4 runs of 5. The other was on a machine with a load of over 100, and we did not find out whether a reload outlasted its window.
Since any such reload fails the test, it stays among the expected failures, under K3.

## Tried, and removed: a size that is too high

With the new daemon stopped for 4 s as it started, 9 copies of 9 that began 2.5 to 3.5 s into the reload gave `EPERM`.

The commit is "Try overstating the kernel's sizes for as long as a reload lasts". The old daemon dropped the pages of each file that was open only for reading, and added 1 GiB to the kernel's size for it.
All 9 copies then waited, and were right. But `FIONREAD` reads that size without asking, and gave 1,073,741,824 for an empty file in 3 runs of 3. It would in every reload, however quick.
A wrong answer is worse than an error, so it was removed. Waiting for the node's lease [was tried too](../stalls/k3-waiting-for-a-readers-lease.md).
