# reloads-5: a planned reload gives `copy_file_range` `EPERM` (open)

**Found by** an outside tester of reloads (a model).

**How it showed.** A copy of what was new in a growing file failed within eight reloads, in 5 runs of 5.

**To repeat it.** For each of eight files, one program appends a line every 50 ms, and another, on node 1, calls `copy_file_range` from its position as often. Reload node 1 once a second. The appenders may be on node 1 too.

**Cause,** by reading. A reload doubts every open file, and shuts the gate. `vouch_for_size` (`fuse-coherence/src/lapse.rs`) records any growth between the doubt and the refresh as hidden, even if the doubt never fell due, or this node wrote the bytes.
`check_copy` (`fuse/src/ops/gate/copies.rs`) then refuses a copy that begins there.

**Not fixed yet.** The fix to try: record hidden bytes only if the doubt had fallen due, as `Writers::refreshed` does, and hand the window's end to the successor.

**Test.** `restart`: `copies::copies_of_a_growing_file_go_on_through_reloads`, which is expected to fail.
