# rebuild-1: on slow disks the council deposed its leader, and could not elect another

**Found by** an outside tester of rebuilds (a model).

**How it showed.** With syncs of about a second on all five disks, the leader handed over after 20 s. Terms then rose for a minute with no leader, and every mount gave `EIO`.

| Cause | Fix |
|---|---|
| A leader handed over after three slow commits. But a commit waits for the quickest majority, whoever leads. | It does so only if a round of heartbeats, which touches no disk, is slow too. |
| A round of voting timed out after 0.7 to 1 s, and takes three syncs in a row. | A replica waits three to six of its own syncs. For the others' disks, the wait also doubles with each failed round, up to 15 s. |

Doubling alone would take several rounds each time, and a replica's own syncs say nothing of the one slow voter that it needs. So it has both (`consensus/src/node/elections.rs`).

**Cost.** None on quick disks until a third round in a row, which waits 1.5 to 3 s.

**Tests.** `sim/tests/cluster/slow_disks.rs`. Before the fix, all three were left with no council.

## Writers fed the overload

A writer could not tell a long queue from a lost image or a hung disk. So it sent each image again every 2 s, hedged it on two more trios, and gave `EIO` after 15 s.

**Fix.** From level 8 it asks a late store whether that has the image, and whether its disk has finished any write in the last 10 s (`TracePut`). A queued image is not sent again, and time behind a working disk does not count, for up to ten minutes.
No hedge goes to a store with a backlog, and none is made once three have one. A store drops a queued chunk that has been deleted, so a hedge that loses early costs no write.

**Cost.** Nothing until a store is a second late. With three slow disks in a large cluster, a chunk that is queued on them waits instead of going round.

**Tests.** In the store's `data_path`: `writes::overloaded_disks_cost_time_but_no_error_and_few_repeats`, where 26 of 36 chunks failed before the fix. `a_store_that_answers_but_whose_disk_hangs…` guards the limit.
On real disks of 5 MiB/s, five writers got no error, and each disk took 193 to 196 MiB for a share of 180.
