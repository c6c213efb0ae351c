# K7: a node that was out of touch served old mapped bytes

**How it showed.** Mappings and `sendfile` gave old bytes for as long as a node was paused or cut off, if one thread had read a cold page, or the supervisor had been killed earlier.

**Cause.** The supervisor purged each file with one notification, and the kernel stops at the first locked page. The daemon only logged a supervisor's death.

**Fix.** A range that has not returned in 2 ms is left to its thread, and the rest of it is purged again in parts (`fuse/src/supervisor/purger.rs`). A file that is still stuck is
purged afresh at the next lapse. The daemon replaces a dead supervisor within two seconds.

**Cost.** About one parked thread for each locked page until the daemon answers, and 4,096 at most.

**Tests.** `mappings`: `lapses::pages_that_are_being_read_do_not_shelter_those_behind_them` and `a_supervisor_that_is_killed_is_replaced`.

**What is left** is a supervisor that is [late or stopped](x3-mapping-with-nobody-to-purge-it.md).
