# ledger-3: an `open` under way at a crash left a handle for good

An outside auditor (a model) found it.

**How it showed.** After a crash that the mount survived, a file that had just been opened for writing could not be run, and its read leases were not broken by other nodes' changes. If any lock had been held, its mappings raised `SIGBUS`. A reload did not help.

**Cause.** The handle was entered in the ledger before the reply, with waits in between. The kernel never heard of it, and sent the `OPEN` again, so no release came.

**Fix.** The ledger has the number of the request that opened each handle. After a crash, a handle is dropped if that request is among those that the kernel sends again. Entering it just before the reply would only have narrowed the window. It costs nothing.

**Test.** `crashes::an_open_that_is_under_way_at_a_crash_leaves_no_writer_behind` in `restart` got `ETXTBSY` before.
