# K22: a cached `read` gave zeros while its file was cut and appended to

**How it showed.** `sleepers::a_write_that_wakes_after_a_truncation_does_not_pad_the_file` read a zero about once in three minutes. We ran it with the daemon writing each request, reply and notification
into ftrace, beside the `filemap` tracepoints, and stopped the trace at the zero. Five traces and two earlier failures gave three causes.

| Cause | Evidence | Fix |
|---|---|---|
| [Zeros](zeros-for-a-preempted-reader.md). A reader had the padded page in hand while we purged it and the size rose | Four traces. The thread that had sent the `READ` passed `mm_filemap_get_pages` 0.1 to 5 ms after its page had been deleted, and other threads had run on its CPU | `fuse-coherence/src/size/readers.rs` |
| A circle. One read waited in `purge_last_page` for another's page, that one for a late writer, and the writer for the first. After a second `outwait` took the writer for landed | One trace: a second of silence, and then 13,500 zeros | A held read's page is not purged, and a writer that may be waiting for one has not landed |
| A writer that was held up was trusted to drop a padded page, though it could have passed that and be waiting for its next | Inferred. Twice the zero was among exactly 4,096 bytes, once for all three readers. No trace caught it | The later page is answered first |

Linux 7.3 limits a read to the size that it saw first, so there the first cause needs a truncation between that and the page. By its source, 6.12 needs only growth.

**Fix.** Each cached `read` begins with a `GETATTR`, so the daemon knows its thread. Its next request, its count of reads in `/proc`, or its stack shows that it has finished. We raise a size only after that.
A writer on the same node raises the size by itself, so it takes turns with the readers. For `read` that also rules out the other two causes, which need a `READ` while a writer is waking.

**Cost.** Appends of 100 bytes beside a process that follows the file took 149 to 205 µs, against 111 to 126 before. With strict turns they took 745 to 891, so a writer that has waited now keeps
the file for up to 10 ms. While a file has a writer, each cached `read` costs a look at `/proc`, about 10 µs. These are three alternating runs on a busy machine.

**What failed.** Starving the readers did not make it more frequent, on one CPU or several, and nor did a real-time thread that waited for the same page. We had guessed at a `cond_resched` after the page's
unlock, but a trace showed none. The reader probably sleeps there because the purge has locked the page again. What works is a performance event on that tracepoint, with so many watchers that its interrupt takes some 20 ms.

**Tests.** `coherence`: `stalls::a_reader_that_stalls_*` failed in 6 runs of 6 before. The long runs failed 7 times in about 20 minutes before, and never in 10 minutes since.
The last two causes have no test of their own: with `sendfile` in place of `read`, 20 s of the same race showed neither.

**Since replaced.** The waits above were bounded by time, and needed a request from each read. See [Zeros](zeros-for-a-preempted-reader.md).
