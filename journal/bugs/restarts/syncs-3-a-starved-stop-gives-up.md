# syncs-3: a stop gave up on stores that it was still saving

**Found by** an outside tester of the fixes for [trail-1](trail-1-a-stop-dropped-stores.md) and [trail-5](trail-5-a-stop-left-old-pages.md) (a model).

**How it showed.** On busy processors, 4 clean stops of 8 left `sendfile` a false end, and one of those a mapping with old bytes. A fifth lost 10,069 of 12,800 pages that had been stored into and not synced.
With 200 such programs and 40 spinning ones on two cores, we saw 67 pages of 12,800 saved. The daemon did not count that as a failure.

**Cause.** A purge writes pages back one by one, and under a lock, or once a descriptor has been closed, each takes a commit. The stop gave that 15 s in all, and the last purge 200 ms.
We first took the long waits in the log for a deadlock. Without the spinning programs the same stop took 3 s.

**Fix.**
- The limits count from the last progress, and not while the daemon has no CPU (`fuse/src/deadline.rs`). That holds for the yield of a reload or restart too. systemd is asked for more time meanwhile.
- Calls that are stuck with a page locked are sent again and failed, so the last purge can finish. If it still stands for 15 s, the programs that map the mount's files are killed, as the next start would do.
- A stop that may have lost a write, or has left a page, exits with an error.

The starved stop then saved all 12,800 pages. It took 51 s, and the spinning programs ended after 50.

## Nodes that are stopped together

A tester's lead. After `SIGTERM` to all five nodes, data that `write` or a store had been given was missing. The nodes with nothing to save left at once, and took the majority with them.

A storage node now stays for a second after its signal, asks every mount whether it is stopping too, and waits for those that are (`baton/src/node/company.rs`). This begins at format level 8.
A mount that is stopped later than that has met an outage. So stop workstations first.

An outside tester (a model) of that fix found that the stores still left without a mount that had stalled for 3.5 s, or had just begun a reload (sentries-1). Now one that does not answer is awaited until its lease ends, and a reload counts as a stop.

**Cost.** A storage node's process lasts a second longer, or about ten beside a mount that does not answer. Its own mount and locks go as early as before. It calls every mount once.

**Tests.** `stops::a_stop_goes_on_for_as_long_as_stores_are_being_saved` and `nodes_that_are_stopped_together_save_every_write` in `losses`, which both failed before.
The last purge has no test of its own: with enough CPU the supervisor finishes what the daemon has left, so a test with a stuck fault passed without the fix.
