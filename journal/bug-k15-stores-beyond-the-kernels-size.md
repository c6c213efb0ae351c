# K15: a store beyond the kernel's size was dropped, although `msync` succeeded

Found by a tester of the mount.

**How it showed.** Two nodes appended records to one file. One found its own record with `pread`, marked it as done through a mapping, and called `msync`. Of 500 marks, 81 were lost, with no fault and
no error. `sendfile` on that node stopped short of the record too, even if it had been written with `O_DSYNC`.

**Cause.** The kernel cuts a write-back, and `sendfile`, at its own size for the file. While another node's append was unsynced, that size was too low, and three things showed a program bytes beyond it:
an append, which raised it only by its own length; a `read` past the page cache, which does not raise it; and a fault on the last page, which was filled to the file's true end.

**Fix.** Each now gives the kernel the size before it returns.

- An append that has landed further on does so if the file is open for reading on its node (`purge_for_write`). It knows the size, so it asks no other node while it has the file's lock.
- A `read` does so if the file is open for reading and writing there (`make_storable`).
- A fault has its page locked, and a knock would wait for that. So it raises the size by a store that copies nothing, as a truncation does (`raise_for_read`). Knocks and truncations wait until
  that has landed: if one lowered the size first, the fault would never see it land, and they would wait for its page.

**Cost.** One more exchange with the kernel for each such call, and for the `read` a `stat` as well. A call within the size that the kernel is known to have pays nothing. It was not timed.

**Tests.** `tails`, in the `mappings` suite.

**What is left.** A fault leaves the size alone while a knock, a truncation or another call of this node is about to move it, since that may clear the page from the old size on. Those calls bring the size
themselves, within milliseconds, and that page is then purged. A store in between, into bytes that nothing but the mapping has shown and whose write is still unsynced, races that write, as in [K2](bug-k2-pages-written-back-whole.md).
