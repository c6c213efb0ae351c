# Retrieval: a page that had yet to be read could pass for stores

**Found by** an outside tester of the clients (a model), as a lead, and confirmed in the kernel's source. It has not been seen to happen.

**Cause.** To save the stores of a closed mapping, the daemon fetched every page that has a twin, with `FUSE_NOTIFY_RETRIEVE`, and saved whatever differed from the twin.
A twin outlasts its page's eviction. If a fault had just begun to read the page again, `fuse_retrieve` gave its memory as it was, since it did not ask whether the page was up to date.
Jann Horn's "fuse: limit FUSE_NOTIFY_RETRIEVE to uptodate folios", of May 2026, mends that. It was also sent to the stable kernels, but a daemon cannot tell which of those has it.

**Fix.** That retrieval is used only from Linux 7.3, where the tester's stress with evictions was right. Before, the daemon opens the file and has the kernel write back its dirty pages, as it already did before 6.16.

**Cost.** On those kernels the `open` shows in `inotify`, and breaks a write lease.

**Test.** None shows the garbage: it takes an unmended kernel, and an instant that cannot be held. The tests of `mappings::stores` were run with the retrieval off, and `saving_the_stores_of_a_closed_file_shows_no_open` was the only new failure.

## What is left

Pages that were written back while direct I/O held them are still retrieved from 6.16 on. Without that, an `msync` that follows a disk's read at once misses its bytes, which takes far less bad luck.
Such a page cannot be evicted while it is held, and leaves the list at its next write-back. So only one that the I/O read from, or one whose holders could not be listed, can meet this.
The order of requests cannot tell: the kernel adds a page to the cache some time before it asks for its bytes.
