# rebuild-1: on slow disks the council deposed its leader, and could not elect another

**Found by** an outside tester of rebuilds (a model).

**How it showed.** With syncs of about a second on all five disks, the leader handed over after 20 s. Terms then rose for a minute with no leader, and every mount gave `EIO`.

| Cause | Fix |
|---|---|
| A leader handed over after three slow commits. But a commit waits for the quickest majority, whoever leads. | It does so only if a round of heartbeats, which touches no disk, is slow too. |
| A round of voting timed out after 0.7 to 1 s, and takes three syncs in a row. | A replica waits three to six of its own syncs. For the others' disks, the wait also doubles with each failed round, up to 15 s. |

Doubling alone would take several rounds each time, and a replica's own syncs say nothing of the one slow voter that it needs. So it has both (`consensus/src/node/elections.rs`).

**Cost.** None on quick disks until a third round in a row, which waits 1.5 to 3 s.

**What is left.** Writers still hedge when every store is late, which adds to an overload, and a chunk still fails after 15 s in a store's queue.

**Tests.** `sim/tests/cluster/slow_disks.rs`. Before the fix, all three were left with no council.
