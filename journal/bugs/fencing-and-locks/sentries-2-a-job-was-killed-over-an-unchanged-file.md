# sentries-2: a job was killed over a file that had not changed

**Found by** an outside tester of stops and lost locks (a model). It was a regression, from [the fix of F13+](f13-a-job-read-on-after-losing-its-lock.md#f13-mappings).

**How it showed.** A job had lost a lock, and had another file mapped. A second program on the node opened that file with `O_RDWR`, and changed nothing. The job's next load raised `SIGBUS`.
If the second program read through a mapping, the job got `SIGKILL`.

**Cause.** A store into a cached page asks nobody. So a file counted as changed as soon as any handle on the node could store.

**Fix.** Only a change counts. The job's processes that map the file are killed when the daemon is given a page that differs from its twin, before the storer's `msync` or unlock returns.
A write through the page cache, as before Linux 6.6, counts likewise.

| Option | Why not |
|---|---|
| Count a writable shared mapping as a change | Programs map files so and only read, as Python's `mmap` does by default. Nor is it tight: `mmap` and `mprotect` send no request, and the page may be there already |
| Undo the fix of F13+ | The job would again load what the next holder has written, on any node |

**Cost.** Between a neighbour's store and its saving, the job can load it, as in 0.3.0. `holders::a_job_that_has_lost_a_lock_cannot_load_a_neighbours_unsaved_stores` is expected to fail, and passed before this fix.
After a loss, the first write-back that changes such a file waits for a look at every process's mappings.

**Test.** `fencing`: `holders::a_job_that_has_lost_a_lock_loads_on_beside_a_neighbour_that_could_store_until_it_does` failed before.
