# M2: memory pressure hung a mount and cost its lease

**How it showed.** A node and a growing renderer shared one memory limit (cgroup v1, no swap). If the renderer used `write`, every program on the mount hung and the
session expired, and the OOM killer never ran. If it wrote through a shared mapping, the mount deadlocked.

**Cause.** The kernel evicted the daemon's own code, again and again, sooner than kill anything. In the second form, a daemon's thread that needed memory
waited in `shrink_folio_list` for a page to be written back to its own mount. Reclaim under cgroup v1 waits so unless the mapping has
`AS_WRITEBACK_MAY_DEADLOCK_ON_RECLAIM`, which `fuse_init_file_inode` sets only with the write-back cache, or the thread may not enter a file system.

**Fix.** The daemon and its supervisor lock their code in memory, and ask for `PR_SET_IO_FLUSHER`, which is meant for the second form (`os/src/process.rs`).
The service has `MemoryMin=` and `MemorySwapMax=0`.

**Tests.** `shortages`: `memory::*`.

**Still open: the second form, where `CAP_SYS_RESOURCE` is withheld.** `PR_SET_IO_FLUSHER` needs it, and the machine on which this was tried refused it, so **that call is
untested**. With the code locked and nothing else, `memory::and_one_that_writes_through_a_mapping` deadlocked in 3 runs of 11, now on other allocations.
A watchdog could only end the mount, and the supervisor was stuck in the same way.

**Cost.** The binary's and its libraries' loaded pages stay in memory.
