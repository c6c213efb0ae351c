# W1: a file that was read and resized at once stalled for 15 s and more

**How it showed.** One node read a file through its page cache and wrote or truncated it, while another truncated it. Calls took 16 to 45 s, and
some reads gave `EIO`.

**Cause.** A read that ends early is held, with its pages locked, until the kernel's size is no larger. It waited for things that were waiting for those pages.

1. We learnt the kernel's size from a second knock, believing that one which changes nothing returns. On Linux 7.3 the stacks show every knock
   waiting in `invalidate_inode_pages2_range`.
2. While a truncation on this node waits for a page, the kernel takes no other size. If another node had cut the file shorter still, none would do.

**Fix.** Nothing that a held read waits for can now be waiting for a page.

1. The size is read back by a *peek*: a lookup whose reply we make the kernel discard, so that it touches no page.
2. A truncation of a file that is read through the page cache holds the write token until its caller has left the kernel (`client/src/hold.rs`).
   No other node can shorten the file meanwhile. If the file's very first cached read falls into that gap, it fails at once.

**Considered, and not built.** Answering such a read at once gives zeros that nobody wrote. Failing it at once gives `EIO` or `SIGBUS` for any read that races a
truncation, because the kernel tries again only once, and immediately. Sending every `read` past the page cache leaves mappings with the same choice, and exposes
every read into a mapping to [K4](../caches/k4-read-into-a-mapping.md). So a read does still wait for a size to be stored.

**Cost.** Such a truncation takes up to three commits in place of one. If its node dies in between, the file waits for the lease. The shard has a new change, `Demand`.

**Tests.** `mappings`: the two `sizes::*_does_not_stall`.

**Found in review.** Random calls on one file from three nodes showed two more cycles, each with a test in `sizes`.

- A truncation held the token and waited for a dirty page, whose write-back waited for the token to go to another node first. It took 12 s and a seizure. A write-back now joins
  a hold that exists. The test is `a_truncation_saves_dirty_pages_while_another_node_wants_the_file`.
- The kernel takes no size during an `fallocate` either, and both our handler and the answered caller waited for a held read's page: 15 to 30 s, and `EIO`. That read was made to fail within 100 ms.
  The test is `a_file_that_is_read_and_lengthened_while_another_node_truncates_it_does_not_stall`.
- A held read failed when the file had been cut, and then lengthened by a truncation here. It is now read again. And a truncation waited up to 2 s for a knock that could not end before it did.
  It now waits only if it raises the kernel's size.
- A truncation's caller clears the rest of the new last page in place, and a reader that was copying from it got zeros. That page is now dropped before the reply, unless it is dirty.
  The test is `pages::a_reader_that_is_in_the_middle_of_a_page…`, in `coherence`.
- A truncation that stands in for a refresh purges once more if a page is [cropped](../caches/k2-pages-written-back-whole.md). A store just before that blocked the purge, and a single truncation gave `EIO` after 4 s
  although nothing else held it up. It now answers as soon as the other nodes are refreshed. The test is `a_truncation_does_not_fail_for_a_store_that_meets_another_nodes_write`.

**Reads failed beside an `fallocate`.** The kernel tries such a read only once more, so a program could get `EIO`. Now:

- A call that leaves the kernel's size alone waits for no page.
- One that raises it holds the write token, as a truncation does. A read that had found the file shorter is made again.
- A synchronous one must let go of the token to wait for other nodes. It raises the kernel's size itself before that, so its caller finds no page to clear. Taking the token
  again afterwards failed: the file can be cut in between.

For a file that is open for reading, that costs a look at the kernel's size, and up to two commits and a `stat` more. The tests are `sizes::sendfile_does_not_fail_while_*` and the two after it.

That caused a stall of its own. If the node fell out of touch during the call, the supervisor [inflated](../caches/k3-old-size-and-pages.md) the kernel's size. A read at the end then waited for a size that could not land,
and the call waited for that read: 33 to 48 s, and `EIO`. Such a read fails within 100 ms again, and the kernel's second try may succeed. The test is `lapses::a_read_does_not_stall_an_fallocate_*`.

**Still open.** Holding the token did not mend `FALLOC_FL_ZERO_RANGE` without `FALLOC_FL_KEEP_SIZE`, if another node has already cut the file below the kernel's size. `fuse_file_fallocate` waits for every page
in the range before it clears `FUSE_I_SIZE_UNSTABLE`, and until then nothing can lower the size. A read of the last page must fail, or give zeros. The test is `sizes::sendfile_does_not_fail_while_zeroing_a_range_races_a_truncation`.

Also, a truncation that no `close` follows [waits for other nodes' refreshes](../caches/k3-old-size-and-pages.md). From `fuse_set_nowrite` until its reply the kernel writes no page
back, so a node with a dirty page cannot be refreshed meanwhile. Two such nodes wait for each other, and after 4 s one or both give `EIO`, with the truncation made. To answer sooner would show old bytes.
Now that [one node at a time has such pages](../caches/k2-pages-written-back-whole.md), a store before each truncation is no longer enough (`sizes::two_nodes_with_unsaved_stores_*`). But a node goes ahead of pages
that a truncation holds back, so threads that go on storing still bring it about. The test is `sizes::three_nodes_whose_other_threads_go_on_storing_can_truncate_a_file`.

We tried answering a truncation by name with `ESTALE` at first, and purging, so that the kernel's second try would find no dirty page. The test failed in both runs all the same, since nothing
keeps a thread from storing again in between.

**Those truncations by name** were mended by [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md): a node with a dirty page is refreshed without a purge, and that test passes. The zeroed range stays open.

**A test was cut.** With two threads resizing each file, a test in `circles` failed for the first fault that falls within a truncation, and "Resize from one node at a time in the test of circles" took one of them out. That workload is back as
`circles::a_file_that_two_nodes_resize_at_once_*`, an expected failure. It seldom fails: it passed 3 runs of 3.

We tried holding the token for any file that is open for reading, not only once its pages have been read. An `open`, `ftruncate` and `close` then took 1.5 to 2.2 ms against 1.0 to 1.6, and no longer than before with a create or a write among them
(medians of 200, three alternating runs, tmpfs, a loaded machine). That leaves a file which is first opened while the truncation's caller is waking, so we did not keep it.

**It was kept for [K15](../caches/k15-stores-beyond-the-kernels-size.md#threads-that-clear-late),** where such an `open` now waits for the caller. So that test must now pass.

**Having the `fallocate` give way was tried,** in the commit "Try refusing to zero a range while the kernel's size is too high". It gave `EOPNOTSUPP` before its commit. In 4 s of the test's workload no read failed, of 200,000,
but 601 of 968 calls of `fallocate` did. The refusal must come before we know whether a read will be in the way, so it also fails a program that merely has the file open for reading and writing.
The manual promises that call, and the kernel does not repeat it. So it was removed.
