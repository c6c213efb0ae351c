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
untested**. With the code locked and nothing else, `memory::a_mount_outlives_a_renderer_that_uses_up_the_memory_through_a_mapping` deadlocked in 3 runs of 11, now on other allocations.
A watchdog could only end the mount, and the supervisor was stuck in the same way.

**What else was tried.** Giving the daemon its memory beforehand: 160 MiB of heap, touched, locked and never returned. It deadlocked at once, in `brk`, since the daemon keeps what
a mapping has written, and so needs more the more is mapped. No amount would be proof, as the kernel also charges the daemon for its own allocations.

`shrink_folio_list` waits, and cannot be interrupted, if four things hold. The limit is of cgroup v1. The page is already marked for reclaim. The thread may enter a file system.
And the mapping lacks the flag above. The first two are not the daemon's to change, the third takes the capability, and the fourth takes the kernel's write-back cache,
with which the kernel ignores the sizes that other nodes give a file. The daemon does not leave its control group, since that limit is the administrator's.

**Refusing to mount** under such a limit without the capability was built and removed ("Try refusing to mount under a cgroup v1 limit without PR_SET_IO_FLUSHER"). A daemon cannot know which jobs will share its limit.
So it also refused set-ups that work, such as that of `memory::a_mount_outlives_a_renderer_that_uses_up_the_memory`, and they would have lost their mount at the next start. A limit that is set later would still hang it.

**Cost.** The binary's and its libraries' loaded pages stay in memory.

## Keeping few pages

"Try keeping only 4 MiB of pages that can be stored into" purged the oldest pages beyond that, so that reclaim would seldom meet one of ours under write-back. It would also have let [a barrier](l1-a-tripwire-for-syncfs.md) stand under any limit.
The test still failed in 4 runs of 8, against 7 of 8 without it and 6 of 6 with an earlier build, at load averages of 100 to 200. In failing runs the threads `mount`, `purge` and `store-disk` slept in `folio_wait_writeback` under `shrink_folio_list`.
Just before it kills anything, reclaim looks at every page, so one is enough. It was removed. It would also have made any larger mapping that is used at random fault on most accesses.

A thread that answers write-backs from memory that it has locked beforehand would be a real fix. It would have to read every request, and answer before the bytes are buffered or counted against a quota. That was not built.
