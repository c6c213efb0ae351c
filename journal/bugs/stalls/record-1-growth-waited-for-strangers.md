# record-1: a file's growth waited for strangers

Also stress-2, data-1, data-2, snapshots-6 and connectors-1. Five outside testers (models) found it, most of them by accident.

**How it showed.** A program that was stuck or starved in a cached read, on any file system of one machine, stopped files from growing. `close` on other nodes gave `EIO` after 75 s.
And `ftruncate` hung for good beside a store into a mapping and a `pread` (data-1).

**Cause.** Before a size rises, each reader that may have the old, padded last page (a *tail*) must have read the size: see [Zeros](../caches/zeros-for-a-preempted-reader.md).
If a tail still has references, a census follows the machine's threads. `/proc/PID/stack` shows functions and no file, so the census waited for:

- each runnable thread in `filemap_read`, until its whole call returned;
- each sleeper there whose call shows no descriptor, such as `execve`, AIO and `io_uring`;
- a read past the cache that waits for a write-back, which the truncation itself holds back.

A failed read of `/proc` cleared a thread, too.

## The fix

1. **A thread is cleared if its kernel stack lacks the tails' addresses** (`fuse-sys/src/tails/search.rs`). A cached read keeps its pages in a batch on that stack. The thread must stay off its CPU during the search,
   which its counts of switches show. Threads that the search cannot clear are looked at as before, with the next two changes.
2. A thread that is copying has read the size, and one that reads past the cache has no page. Both are cleared.
3. A sleeper counts only while a `READ` beyond the kernel's size is held, since `filemap_get_pages` waits only for a batch's last page. The kernel's queue is passed first, and the test is made before the look as well as after it.
4. A failed look clears nobody, unless the thread has ended or is hidden.
5. Tails that were dropped before the eBPF program was attached, or that found its queue full, have no known address. One census now sees their readers out at that moment, in the background, and not at some later rise.

A thread that has been awaited for 4 s [is named](../commands/waits-were-invisible.md). The census before an overshooting write decides no answer, and now gives up after 1 s.

| Option | Why not |
|---|---|
| Only stop waiting for sleepers | It leaves the starved stranger (stress-2). As first proposed, it also cleared a sleeper whose `READ` was answered between the look and the test. |
| Record reads by eBPF at `fuse_file_read_iter` | The test machines' kernel refuses `fentry` programs. |
| The tracepoint `mm_filemap_get_pages` | It comes after the pages are taken, is skipped for a partial batch, and needs Linux 6.12. |
| Clear a process that has no descriptor of the file | A read outlives its descriptor, and overlays and `io_uring` have none. It would still wait for a renderer that has the file open and reads another. |
| Follow each word of a stack as if it were a `struct file` | That needs no tail's address, but a stale word can point at a device's registers. |
| A deadline | Going on gives zeros, and failing lets any stranger fail a `close`. |

## Starved threads

Growth still waited without limit for a true reader of that file that got no CPU between two instructions (Zeros+b). So it did for a stranger that was starved in a read at the very moment of step 5.
A thread that the census has awaited for half a second is now lent a processor, 300 µs at a time (`fuse-sys/src/nudge.rs`).

The test is `bystanders::a_file_grows_beside_a_backup_that_was_starved_before_the_mounts_first_read`. It hung for its 20 s before, and now takes 2. A true reader gets the same loan, with no test of its own.

## What is left

- No loan helps a thread whose processor a real-time program keeps. A daemon that may not be real-time lends nothing.
- By reading: a sleeper is cleared too soon if the `READ` that it waits for has not reached the kernel's queue, because the kernel has too many in flight or its sender is starved. That also takes a truncation.

**Cost.** Nothing unless a census is taken. Then it is about 65 runs of a small program for each thread that is not idle, instead of four reads of `/proc`, and one more request. Each daemon takes one census after its first cached read.

**Tests.** `coherence`: the three `bystanders::a_file_grows_*` each hung for their 20 s before. All nine of the testers' cases pass.
With the search made to clear every thread, the six `stalls` tests still passed, so they do not guard it. `a_search_of_stacks_tells_a_reader_that_has_a_dropped_page_from_a_stranger` does.
