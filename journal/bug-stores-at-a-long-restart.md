# Stores are lost at a restart that outlasts the lease (tried, and removed)

**Found by** an outside audit of the manual (a model).

**How it shows.** A program keeps storing into a mapping while its daemon hands over. No daemon comes before the session ends, and another node writes to the file. The stores are refused, and the program gets `SIGBUS` or `EIO`.

**Cause.** A wind-down takes every page first, but serves faults until it parks requests. Pages that are filled in between can be stored into, and are written back only to the next daemon.

**The attempt** is "Try yielding refilled pages once more at the end of a wind-down". With reads parked, it purged just those pages, up to three times.
Beside a program that stored at random into 4 MiB, the stores were saved in 2 runs of 2, against none of 3. But the handover took 9.6 and 10.8 s, against 2.8 s, on an overloaded machine, and the node's other calls are parked meanwhile.
A purge sends its pages one by one, so a larger mapping would take longer, and after 45 s a reload is called off. That would meet every reload under such a job, and the loss needs both the daemon and its stand-in to fail.

To park faults during the first purge would need [a purge that goes round them](one-owner-of-storable-pages.md), and was not built.

**Test.** `restart`: `failures::stores_outlast_a_lease_that_runs_out_during_a_restart` is expected to fail.
