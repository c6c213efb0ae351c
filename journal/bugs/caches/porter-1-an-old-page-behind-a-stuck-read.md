# porter-1: a revoked mount's mapping shows an old page behind a stuck read

**Fixed.** Found by an outside tester (a model), from a developer's reading. 0.3.1 does the same. It showed in five runs of five, over four builds.

**How it shows.** A mount reaches the council's leader, but no member of a file's shard. One program there waits for an early page of the file, and another has a later page mapped.
Another node writes that page, and its `fsync` and `close` return. Loads give the old bytes for as long as the cut lasts, which was 8 and 12 s. If nobody waits for a page, the load waits, as it should. If only the leader's link is cut, a detour serves the mount.

**Cause,** from reading the code. The shard revokes the mount, and goes on when that window ends. The mount keeps renewing, so the supervisor only shuts the gate: it purges when `heard_until` passes, not `sure_until` (`fuse/src/supervisor.rs`).
The daemon's own purge sticks at the locked page, and the purge that goes round reads first needs an answer from the shard (`fuse/src/ops/mmap/mappings.rs`).

**Fix.** When a notice makes the daemon purge open files, it marks them in the table that it shares with the supervisor, with the end of the present window. A purge that ends clears its mark.
At that time the supervisor purges the files that are still marked, and it goes round locked pages. The sentry does so 20 ms later if the supervisor has not.

One time serves all files. A second notice keeps the earlier one: a purge at any time after a notice will do, since it waits at each page that a read from before has locked.

**Rejected,** by reading.

| Option | Why not |
|---|---|
| Purge all doubted files when `sure_until` passes | After each election that would drop the pages that a mount owns, which direct I/O may be filling. And `sure_until` stands still while any file is doubted, so a second revocation would get no purge. |
| Let every revoked mount's window lapse, as a slow one does | It would miss a new leader's notice, and one stuck read would cost all files their caches. |
| Have the daemon go round the reads | It could stop just after a renewal, and the supervisor would then act up to a window late. |

**The healthy writer's `EIO`** came again at the first try, with the same cut and a writable mapping. It is no wrong answer. The cut-off mount owns the file's pages, and may have unsaved stores in them.
Its lease lasts, since it reaches the council, so the shard can neither have it yield nor go on without it, and the write gives up. That is the row "Many links are cut" of [failures.md](../../../docs/failures.md).
Only ending that mount's lease would let the writer in, at the cost of its stores and all of its locks.

**Test.** `mappings`: `lapses::a_revoked_node_shows_no_old_page_behind_a_read_that_is_stuck`.
