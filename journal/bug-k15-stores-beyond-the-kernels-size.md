# K15: a store beyond the kernel's size was dropped, although `msync` succeeded (partly fixed)

Found by a tester of the mount.

**How it showed.** Two nodes appended records to one file. One found its own record with `pread`, marked it as done through a mapping, and called `msync`. Of 500 marks, 81 were lost, with no fault and
no error. `sendfile` on that node stopped short of the record too, even if it had been written with `O_DSYNC`.

**Cause.** The kernel cuts a write-back, and `sendfile`, at its own size for the file. While another node's append was unsynced, that size was too low, and three things showed a program bytes beyond it:
an append, which raised it only by its own length; a `read` past the page cache, which does not raise it; and a fault on the last page, which was filled to the file's true end.

**Fix.** The first two now give the kernel the size before they return.

- An append that has landed further on does so if the file is open for reading on its node (`purge_for_write`). It knows the size, so it asks no other node while it has the file's lock.
- A `read` does so if the file is open for reading and writing there (`make_storable`).

**Cost.** One more exchange with the kernel for each such call, and for the `read` a `stat` as well. A call within the size that the kernel is known to have pays nothing. It was not timed.

**Tests.** `tails`, in the `mappings` suite.

**What that left open.** A store into bytes that only the mapping has shown, before the refresh for their append has reached the node. `tails::so_is_it_if_only_the_mapping_has_shown_that_record` showed it.
A `read`, `fstat` or lock before the store is enough.

**What failed.** A fault has its page locked, and a knock would wait for that. So we had the fault raise the size by a store that copies nothing, as a truncation does, with knocks and truncations waiting until that had landed.
That test passed, but the tester of the fix found two things:

- It lost confirmed data. Unlike a write, a fault does not have the file's lock, so the reply to an `fchmod` or `futimens` could set the size back. The next one had the kernel clear the gap, and those zeros passed for stores: other nodes' records were
  zeroed in up to 14 files of 50. The replies to `link` and `O_CREAT` cannot be discarded either.
- It did not end the bug. A fault must leave the size alone while a knock is out, and with two appenders a mark was still lost in 14 rounds of 63.

So we took it out.

**The second fix** is [one logged owner](one-owner-of-storable-pages.md). The fault does raise the size, but waits first for any reply that could set it back, and a knock runs under the claim, so none is out when the file grows.
The test passes, as does `tails::a_store_into_a_record_that_was_appended_just_after_a_truncation_is_saved`.

**Still open,** by reading. A truncation holds the write token only if the node has read the file's pages. If the first fault locks its page just as the reply is sent, and another node appends before that
fault is served, the truncation's caller clears the new bytes in the page. Saved bytes are safe. Holding the token for every file that is open for reading and writing would mend it, at up to two more commits for each `ftruncate`. It has no test.

A second form is open by reading too. After another node's cut, a knock can wait for the write-back of the last page, which a lengthening truncation here holds back. That gives up on the knock after 2 s. If the knock's thread then gets no CPU
until a program has stored into the new pages, it drops them. The wait has been seen once, and the loss never.
