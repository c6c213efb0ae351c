# rebuild-1: when syncs take about a second, the council deposes its leader and cannot elect another (open)

**Found by** an outside tester of rebuilds and failing disks (a model).

**How it showed.** The log said "commits are slow; handing the council over", and 15 s later every mount gave `EIO`. An idle cluster had no leader for a minute, while terms rose from 4 to about 30. It had one as soon as the disks were quick again.

**To repeat it.** Put five nodes on loop devices, and limit each to 3 or 6 writes a second with `blkio` (4 runs of 4; none at 10). Two dead nodes and one slow disk do it too. So do 20 mounts that each save 40 MiB to five disks of 20 MiB/s.

**Cause,** by reading. `log_stamps` (`council/src/leader/duties.rs`) hands over after three commits of more than 300 ms, whether or not the heir is quicker. An election times out after 0.7 to 1.0 s (`consensus/src/node/elections.rs`), before the votes have been synced.
Under load, hedged writes lengthen the queues (`next_target`, `chunks/src/write.rs`).

**Not fixed yet.** The fix to try: lengthen the election's timeout after each failed round, or scale it by the candidate's own sync. Hand over only if the leader is much slower than a majority. Do not hedge while all stores are late.

**Test.** It has none.
