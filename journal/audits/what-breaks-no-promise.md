# Open bugs that break no promise

A dozen open bugs were said to be neither a loss nor a wrong answer under the studio's requirements. A reviewer who had not made those arguments (a model) checked each against the requirements, the manual pages and, where it could, a run.
Those that held became departures or limits in 0.4.0. That mended nothing, so they are back among the [known issues](../../docs/known-issues.md). The runs were on ext4 under Linux 7.3, on four busy cores.

| Bug | Verdict | Evidence |
|---|---|---|
| [Torn](../bugs/caches/torn-a-read-beside-a-store.md) | Holds, short of proof. | ext4 tore 8 words in 49,913 racing reads into a buffer that faults. The one sighting's bytes were not kept. |
| [Zeros](../bugs/caches/zeros-for-a-preempted-reader.md), beside its own node's truncation | Holds. | One thread cut a file of ones and wrote it again. Another got zeros in 27 of 7.2 million reads, and in 293 of 8 million in an earlier run. |
| [programs-2](../bugs/caches/programs-2-stores-are-dated-when-saved.md) | Holds. | `mmap(2)` puts the update anywhere between the store and the next `msync`. ext4 errs the other way: a store a second after the first did not move the mtime. It can still mislead `make`. |
| [O10, O5](../bugs/recovery/o10-o5-a-loss-went-unseen.md#preventing-the-loss) | Holds, but it is a real loss. | All three holders of the change have failed, and two failures are promised. An old disk does vote there before it has caught up. To prevent that, a group would have to wait for all five nodes, and one dead machine would then stop the tree after a blackout. |
| [O11](../bugs/storage/o11-three-lost-disks.md#what-no-recovery-can-know) | Holds. | Three or more nodes are gone, and what the operator states is false or incomplete. The command warns of both. |
| [F2](../bugs/fencing-and-locks/f2-a-job-went-on-after-losing-its-lock.md), a service's worker | Holds. | Promise 4 is about a node whose lease has expired, and the worker's has a new one. It never had the lock, and could as well have run on another node. |
| [F13](../bugs/fencing-and-locks/f13-a-job-read-on-after-losing-its-lock.md#what-is-left) | Holds. | The job reads current bytes, of files that it had not locked. |
| [L1](../bugs/caches/l1-a-tripwire-for-syncfs.md#what-is-left), plain `sync` | Holds only by the letter. | POSIX asks that it schedule the writes, and the requirements name `fsync` and `close`. But `sync(2)` says that Linux waits, and people rely on that before they cut the power. So it is listed among what can cost data. |
| [X9](../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md) | Holds. | `statx(2)` says that the answer to `AT_STATX_DONT_SYNC` may be approximate. |
| [M11](../bugs/caches/m11-running-programs-and-leases.md), `ETXTBSY` | Holds. | POSIX makes that error optional, and the write itself is right. |
| [P6](../bugs/security/p6-port-taken-at-a-reload.md) | Holds. | Any server's port above 1023 can be taken. The taker has no certificate, so it can only keep one node from starting. |
| [Restart](../bugs/restarts/stores-at-a-long-restart.md) | Does not hold. | Promise 4 demands the drop once the lease has ended. But the daemon itself lets those stores be made, by serving faults after its last purge, and a restart is promised to cost nothing. Holding such faults back would prevent it. |
| [K17](../bugs/caches/k17-munmap-did-not-settle.md#before-linux-616) | Holds, but it is still a needless error. | `EIO` means "not confirmed". To return success and leave the refresh to the next `fsync` or `close` is no full cure, since a truncation by name is followed by neither. |
| [K24](../bugs/caches/k24-a-loss-in-a-file-that-nobody-mapped.md#what-is-left) | Holds, but it is still a needless error. | To count a page as lost only if it is seen dirty would end it. But a direct read by a file system that takes no pins could then be lost in silence, which is worse. |
