# F16: populating a mapping through a failed descriptor spins (open)

**How it shows.** An outside checker of mapped pages called `mmap` with `MAP_POPULATE` through a descriptor that had lost its lease, or its writes. The call never returned, and
used a core until it was killed. Release 0.1.0 does the same. Nothing is lost.

**Cause.** Not traced. Every read for such a descriptor fails, and our guess is that the kernel's loop for populating retries the fault without end, where a plain load gets `SIGBUS`.

**Test.** There is none yet.
