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

**Still open.** The same mixing happens if the two really race for the same bytes: the other node's write has yet to return, or is itself a store that has not been synced. The kernel sends only the
page, so nothing tells such a byte from one that was left alone. Saving it too is the bug above. The test is `two_nodes_unsynced_stores_to_one_word_are_not_mixed`.

**Found in review.** A page can be read with bytes that another node has just appended, before the kernel has the new size. An `ftruncate` or `fallocate` that lengthened the file
then cleared those in place, and a write-back saved the zeros. Both calls now read the kernel's size back and mark the twin as cropped there. The test is
`sizes::lengthening_a_mapped_file_saves_no_zeros_over_another_nodes_bytes`. A page that is first read and stored into between the reply and the caller's waking was not covered at first.

**Also open: synced bytes are lost in a growing file's last page.** Three nodes write their own 16-byte records at the end of one file, and each keeps storing into its own word of a header
in the same page. After every `fsync` has succeeded, some records are zeros.

- With an `fallocate` before each record, a third of them were. That is the gap named above, and it is not narrow: the call purges the page just before its reply, so a busy thread reads it
  again at just that time. The crop now lasts until the caller has woken, and covers twins that are made meanwhile. That left one record lost in about 2,400, so the test, `stores::records_outlast_fallocates_while_their_page_is_stored_into`, still fails at times.
  That change at first lost a store on a single node: zeros stored over bytes that the program had saved just after lengthening the file. A crop now also ends at the next call that has the
  file's lock, or at a write-back beyond the old size (`stores::zeros_that_are_stored_just_after_lengthening_a_file_are_saved`). Zeros that are stored over *another* node's bytes in a cropped
  part of a page are still taken for the kernel's, and dropped; that has no test.
- With plain `pwrite`s, about one in a thousand was. The cause is not proved. Most likely a write-back clears the page beyond the kernel's size, and a writer raises that size before the request
  is cropped to it, so the zeros pass for stores. No fix has been attempted. The test is `stores::records_outlast_writes_that_lengthen_the_file_while_their_page_is_stored_into`.

**Also open: holes and truncations are not settled as writes are.** After another node's `fallocate` or `ftruncate` has returned, unsynced, the page is still old, and a store there is mixed with
the zeros: `AAAAZZZZ` is saved as four zeros and `ZZZZ`. No fix has been attempted. The tests are `stores::a_store_after_another_nodes_unsynced_hole_is_saved_whole` and `so_is_one_after_its_unsynced_truncation`.
