# Retrieval: a page that had yet to be read could pass for stores

**Found by** an outside tester of the clients (a model), as a lead, and confirmed in the kernel's source. It has not been seen to happen.

**Cause.** To save the stores of a closed mapping, the daemon fetched every page that has a twin, with `FUSE_NOTIFY_RETRIEVE`, and saved whatever differed from the twin.
A twin outlasts its page's eviction. If a fault had just begun to read the page again, `fuse_retrieve` gave its memory as it was, since it did not ask whether the page was up to date.
Jann Horn's "fuse: limit FUSE_NOTIFY_RETRIEVE to uptodate folios", of May 2026, mends that. It was also sent to the stable kernels, but a daemon cannot tell which of those has it.

**The first fix.** That retrieval was used only from Linux 7.3, where the tester's stress with evictions was right. Before, the daemon opened the file and had the kernel write back its dirty pages, as it already did before 6.16.

**Cost.** On those kernels the `open` showed in `inotify`, and broke a write lease.

**Test.** None shows the garbage: it takes an unmended kernel, and an instant that cannot be held. The tests of `mappings::stores` were run with the retrieval off, and `saving_the_stores_of_a_closed_file_shows_no_open` was the only new failure.

## What that left

Pages that were written back while direct I/O held them were still retrieved from 6.16 on. Without that, an `msync` that follows a disk's read at once misses its bytes, which takes far less bad luck.
Such a page cannot be evicted while it is held, and leaves the list at its next write-back. So only one that the I/O read from, or one whose holders could not be listed, can meet this.
The order of requests cannot tell: the kernel adds a page to the cache some time before it asks for its bytes.

## The second fix

The daemon does what the mended kernel does: it asks whether the page is up to date. An eBPF program walks the file's `xarray` just after each notification (`fuse-sys/src/witness/page_cache.rs`), and a retrieval whose page is absent or unread is ignored.
That look is exact. `fuse_retrieve` has taken a reference by then, so the page can be neither evicted nor migrated. A purge can drop it, but its replacement is read only when the daemon answers, and the thread that looks is the one that takes requests.
The check of the kernel's version has gone, so a closed mapping's stores are saved with no `open` from 6.16 on. A trial node with no eBPF now opens the file on every kernel.

| Option | Outcome |
|---|---|
| Retrieve held pages only from 7.3 | One line. It brings the missed direct read back on 6.18. Not built. |
| Probe at the start, by retrieving a hidden file's page while its `READ` is held | It would tell mended stable kernels from the others, but those others would still have to choose between the two losses. Not built. |
| Keep each held page's address, and look at that page | No walk. But compaction can move a page once it is unpinned, and it serves only held pages. Not built. |

**Cost.** A lookup through the door for each call that retrieves, and a `bpf` call for each page.

**Test.** `calls`: `pins::retrievals::a_page_counts_as_read_only_between_its_reads_answer_and_its_eviction` holds a read with the daemon stopped, and checks the look at five depths of the tree.
`pins::foreign::msync_and_close_save_a_foreign_read_whose_page_has_yet_to_be_dirtied` shows that good pages are still saved. No test shows the garbage itself: we had no unmended kernel from 6.16 on.
