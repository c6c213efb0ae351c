# K2: a mapped page was written back whole, over others' saved bytes

**How it showed.** Two nodes that counted in their own locked bytes of one page lost a third of their counts. On one node, stores undid synced
`pwrite`s to the same page. A counter under a lock lost half its counts unless each store was followed by `msync`.

**Cause.** The kernel sends the whole of a dirty page, and we saved all of it. An unlock did not wait for dirty pages.

**Fix.** While a file is open for reading and writing, each cached page has a *twin*: the bytes last read into it or written from it (`fuse/src/cache/twins.rs`).
Only bytes that differ from the twin are saved, as one write (`client/src/patch.rs`). Up to 16 runs are committed as they are. More are laid over the file's
current bytes while the write token is held. A write-back never lengthens the file. An unlock first purges the file, which writes its dirty pages back.

The kernel also changes pages in place. A hole's pages are therefore purged first, a cached write updates the twin, and zeros beyond the size at which a
write-back was cropped do not count as stores. Twins go along in a handover.

**Cost.** Up to 256 MiB of memory, beyond which the pages used longest ago are purged. The first read-write open of a file purges it, and so does each unlock
of a mapped one. A crash of the daemon loses the twins, so stores that had not been written back then fail the file's writers, as buffered writes do.

**Tests.** `mappings`: `stores::two_nodes_that_store_into_one_page_keep_each_others_bytes`, `an_unlock_saves_what_was_stored` and
`a_write_back_leaves_the_writes_and_holes_around_its_stores`.

**What the fix broke.** A store of the byte that the twin has already cannot be seen. That is harmless while the page is current, but another node's unsynced write left it old, and the
two were mixed: `AAAAZZZZ`, stored after `bbbbbbbb` was written over `AAAAAAAA`, gave `bbbbZZZZ`. Now a mount tells the leader before it first reads pages with twins, and other nodes then commit
and [settle](bug-k3-old-size-and-pages.md) each write to that file before it returns. That costs a commit and a refresh for each. The test is `a_store_after_another_nodes_unsynced_write_is_saved_whole`.

**Zeros in a growing file's last page.** Three nodes wrote their own records at the end of one file, and each kept storing into a header in the same page. One synced record in a thousand
became zeros. A page can be read with bytes that lie beyond the kernel's size. The kernel clears those in place at a write-back, an `ftruncate` or an `fallocate`, and if its size rose before the
page was sent, the zeros passed for stores. Marking the twin only at those calls left gaps, and made real stores of zeros vanish instead. Two rules now cover both:

1. A twin is *cropped*, as it is filled, at the least size that the kernel may have. Zeros beyond that are not stores.
2. No write returns while its bytes lie in the cropped part of a page. A refresh, or a write on the same node, first gives the kernel the size and then purges that page. So a store of zeros that is
   dropped came before the write had returned, and the write wins.

Raising the size from within the read was tried first, and hung: on Linux 7.3 a knock waits for the last page before it sets a larger size. So such a read waits for a writer that has been answered instead.
It costs a look at the kernel's size for a read near the end, and a purge for a write that meets a cropped page. Before Linux 6.6 writes go through the page cache, and neither wait nor purge; that has not been run.
The tests are `stores::records_outlast_*`, `zeros_that_are_stored_*` and `sizes::lengthening_a_mapped_file_saves_no_zeros_over_another_nodes_bytes`.

**Holes and truncations** were not settled as writes are, so a later store was mixed with their zeros. Now they are, at the same cost. The tests are
`stores::a_store_after_another_nodes_unsynced_hole_is_saved_whole` and `so_is_one_after_its_unsynced_truncation`.

**Still open.** The mixing happens if two nodes really race for the same bytes: the other's write has yet to return, or is itself a store that has not been synced. The kernel sends only the
page, and tells us nothing at a store, so nothing distinguishes such a byte from one that was left alone. Saving it too is the first bug above. The test is `two_nodes_unsynced_stores_to_one_word_are_not_mixed`.

It needs no fault. In 150 rounds of one `msync` beside another node's synced write of the same 20,000 bytes, 13 left a mixture. In each, the mixed pages had the write's bytes
exactly where the store equalled the twin.

**Tried: one node at a time has pages.** A mount claimed the file from its leader before it read pages with twins. The leader had the claimant purge, and so write back, before it
granted another claim or a write token, or applied another node's change. That ended the mixing where nothing else went wrong: the test above passed, and none of the 150 rounds
was mixed. The `mappings`, `coherence` and `sharing` suites had no new failure in one run. It was not kept, for these reasons:

- Loads look the same to us as stores, so nodes that only read, through descriptors that can write, take the pages from each other. Three nodes that scanned one mapped MiB made
  20 to 287 passes each in 2 s, down from 35,000 or more. Storing into their own bytes they made 1 or 2, down from 27,000 or more. `records_outlast_writes_*` took about
  five minutes instead of 79 s. The machine was heavily loaded for all of these.
- It was not complete. A truncation holds dirty pages back while it waits for other nodes, whose reads may be waiting for the claim. So a purge was given up after a second,
  and the mixing was possible again. A new leader also granted claims before it had heard of the old ones.
- Every purge is a chance for [K4](bug-k4-read-into-a-mapping.md), and another node's mere load would now cause one. That follows from the design, and was not run.
- It was not run under faults beyond those of these suites.

So a fix is not shown to be impossible. Claims on ranges of pages would spare nodes that use different pages, but not those that read the same ones.

The kernel writes no page back during a truncation. So if two nodes that both have dirty pages truncate at once, one stops waiting after half a second, and a store just after that can be mixed with its zeros.
