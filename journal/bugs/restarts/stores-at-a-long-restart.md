# Stores are lost at a restart that outlasts the lease

**Found by** an outside audit of the manual (a model).

**How it shows.** A program keeps storing into a mapping while its daemon hands over. No daemon comes before the session ends, and another node writes to the file. The stores are refused, and the program gets `SIGBUS` or `EIO`.

**Cause.** A wind-down takes every page first, but serves faults until it parks requests. Pages that are filled in between can be stored into, and are written back only to the next daemon.

**The first attempt** is "Try yielding refilled pages once more at the end of a wind-down". With reads parked, it purged just those pages, up to three times.
Beside a program that stored at random into 4 MiB, the stores were saved in 2 runs of 2, against none of 3. But the handover took 9.6 and 10.8 s, against 2.8 s, on an overloaded machine, and the node's other calls are parked meanwhile.
A purge sends its pages one by one, so a larger mapping would take longer, and after 45 s a reload is called off. That would meet every reload under such a job, and the loss needs both the daemon and its stand-in to fail.

To park faults during the first purge would need [a purge that goes round them](../../decisions/correctness/one-owner-of-storable-pages.md), and was not built.

## The fix

It is the same idea, with what the first attempt lacked (`fuse/src/session/wind_down.rs`). A wind-down does not end while any page has a twin. When all else is quiet, a *last yield* takes those pages, and their programs' faults stay parked for the next daemon.

- **It writes back in bulk.** After 16 pages, the kernel is made to send all of the file's dirty pages together, as for [a mapping that has outlived its descriptor](../caches/k17-munmap-during-a-purge.md).
- **It purges only pages that have twins.** A purge that meets a parked fault's locked page sleeps in the kernel, and the daemon cannot `exec` until it returns. Faults come only on absent pages, so they are in the way only where a twin has outlasted its page. Then they are let through after a second, and the yield is repeated.
- **Parked faults count as held reads,** so another node's claim goes round them. They are let through only once our threads have been busy for 100 ms, since each costs another yield.

| Option | Outcome |
|---|---|
| Hold faults from the first purge on, and serve other calls meanwhile | One purge and not two. But a `write` or truncation then waits for a held fault's page, and letting that through starts the work again, with no bound while new calls keep coming. Not built. |
| Keep the barrier up across the handover | It would mend `syncfs`, but not the loss. Not built. |

**Cost.** A busy mapping is saved twice, and the node's other calls wait during the second time, for up to 12 s at a stretch. We reloaded a node three times under a program that stored at random into 128 MiB, with debug builds and load averages of 140 to 400.
The reloads took 17, 17 and 27 s before, and 14, 10 and 59 s after. In another run they took 13, 7 and 41 s, of which 0.7, 2.0 and 19 s came after the first purge. We do not know why the third is always the slowest. No idle machine was tried.
A reload is still called off if that second part takes over 45 s.

**Tests.** `restart`: `failures::stores_outlast_a_lease_that_runs_out_during_a_restart` and `failures::a_syncfs_between_two_daemons_misses_no_store`. Both failed before.
`busy::nodes_are_reloaded_while_programs_keep_storing_into_one_file` shows that a wind-down ends although two nodes contend for the pages.
