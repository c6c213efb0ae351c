# scribe-2: an append excused a truncation from waiting

**Found by** an outside tester (a model), before the shortcut had been released.

**How it showed.** Three nodes appended to a log, and a fourth emptied, synced and closed it, as `logrotate` does. A fifth then appended, and its position was 10,001,174 in a file of 78 bytes. About half of 100 rounds went so.

**Cause.** A call that a later append had [overtaken](../../decisions/speed/overtaken-appends.md) waited for no mount that only writes, whatever that mount had missed.
The argument was that the next append overlaps another, and so may have a low position. But after a truncation the position is too high, and a change that has been synced is promised to show.

**Fix.** An overtaken call still waits until each such mount shows the last change that was not an append (`owed_to_writers` in `shard/src/leader/appends.rs`).
The rule goes by the file and not by the call, since a mount that truncates and then appends settles both at once.

**Cost.** If a log has ever had such a change, each new watcher is refreshed once before it can be spared.

**Test.** In the simulator, `appends::an_overtaken_close_waits_for_a_writer_that_has_missed_more_than_appends`.
