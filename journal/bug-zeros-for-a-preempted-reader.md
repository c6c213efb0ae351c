# Zeros: a cached `read` that is preempted while the file grows

**How it would show.** A thread reads a file through the page cache while it is lengthened, and gets the new length, with zeros where the old last page ended. It was found by reading the kernel, and later seen as [K22](bug-k22-zeros-after-a-truncation.md).

**Cause.** `filemap_read` takes a reference to the page in `filemap_get_pages`, and only then reads the file's size. It holds no lock in between. We purge the padded page before the size
rises, but a thread that already has it copies from it all the same. Every published version of that function that we could find has this order, and none limits the copy to the size that it saw first.

`filemap_splice_read` does the same, and `sendfile` uses it whether or not the handle bypasses the page cache.

**Mended for `read`,** which begins with a `GETATTR`, so that growth can wait for its thread: see K22. That wait is bounded, so that a starved reader cannot stop the file's writers.

**Still open for `sendfile` and `splice`.** That thread takes no lock, sends no request if the page is cached, and does not check the page again. So the page would have to get its new bytes before the size rises, or never be cached:

| Option | Why not |
|---|---|
| Put the new bytes into the old page first | `fuse_notify_store` raises the size before it copies, so every reader could see the zeros. |
| Read every file whose size is not a multiple of a page past the page cache | `sendfile` and `splice` would still use the page. And nearly every warm `read` would be a request. |
| Wait for a grace period (`membarrier`) before the size rises | The thread is in no RCU section by then, so a preemptible kernel does not wait for it. |
| Hold the size back until the page has no references, which `POSIX_FADV_DONTNEED` shows | A pipe keeps a reference for as long as it likes, and the writer would wait for that. |

**Tests.** `coherence`: `stalls::a_sendfile_that_stalls_with_the_last_page_gets_no_zeros` shows it on demand.

`mappings`: `sizes::a_reader_that_is_preempted_while_the_file_grows_gets_no_zeros`. It stops the reader at an arbitrary instruction, with a timer interrupt that takes milliseconds. A fault on the reader's buffer
would come too late, after the size has been read.

That one has not been seen to fail, and that seems to be owed to the one kernel that it has run on, a build of 7.3 whose source we do not have. Trials by the same method gave:

| While the reader is stopped | Stalls | Old page with new size | New page with old size |
|---|---|---|---|
| The file shrinks | 371 | 14 | 0 |
| It grows | 889 | 0 | 82 |

So the method does hit the gap, and that kernel behaves as if it took the smaller of the sizes before and after it took the page. About 4,000 more stalls, with `read` and `sendfile` and a writer on either node, gave no zeros either.

Those trials were made while attributes had a lifetime. Each `read` now waits for a `GETATTR` first, so far fewer of the test's stalls hit the gap. A stall keeps one CPU for about 2 ms.
