# F16: populating a mapping through a failed descriptor spins (open)

**How it shows.** An outside checker of mapped pages called `mmap` with `MAP_POPULATE` through a descriptor that had lost its lease, or its writes. The call never returned, and
used a core until it was killed. Release 0.1.0 does the same. Nothing is lost.

**Cause.** It is a bug in Linux, for any file whose reads keep failing. `filemap_fault` reports a failed read only on a fault's second try, and `__mm_populate` makes first tries for ever.
`mlock` has the same loop. Harrison Crosse's patch for `mm/gup.c`, posted to linux-mm in November 2026, describes it, and shows it on ext4 with bad sectors under Linux 6.12 and 7.4-rc3.
`MADV_POPULATE_READ` does make the second try, and gives `EFAULT`.

| What ends the loop | Why the daemon does not |
|---|---|
| The read succeeds | Pages belong to the file, so the fenced program could load from them, and store into them for another's descriptor to save |
| The kernel's size falls below the page | `sendfile` through any descriptor would take that for the file's end. We have [removed false sizes](../../decisions/correctness/a-gate-instead-of-false-sizes.md) |
| A fatal signal | The reads of every program on the node fail while the fenced descriptor is open, and the loop of any other ends rightly once that is closed. Killing only a caller whose own descriptor is fenced is possible, but denies it the `EIO` or `SIGBUS` that it may handle |

**The signal was tried,** in the commit "Try killing a program that populates a mapping through a failed descriptor". It must be `SIGKILL`, since the loop looks for no other.
On a cluster, after an eviction, a program populated a mapping in a second thread, gave that 5 s, and then saved its work to a local disk. Without the kill it did so, and exited with 0. With it the loop ended, and the work was lost.
That trades a hang, which anyone can end with the same signal, for lost data. It was removed.

**A bad inode was tried** too, in [a probe for F4](f4-fenced-descriptors-and-the-page-cache.md#a-new-inode-under-the-same-id). The loop goes on, since the reads then fail in the kernel.

**Test.** `mappings`: `stores::populating_a_mapping_through_a_failed_descriptor_returns`. It is expected to fail.
