# K4: bytes that `read` put into a mapping vanished

[A witness](k4-a-witness-of-lost-pages.md) has replaced the looks at `/proc` below, [on every kernel](k2-k4-on-older-kernels.md), and turns the losses into errors.

**How it showed.** A program copied a file into a mapping of another, and synced it. Most copies lacked pages if a thread called `fstat`, or another node read a byte.

**Cause.** A `read` past the page cache pins its buffer. A purge drops even pinned pages, and the bytes then land in orphans. The node's own write-backs set purges off: they
moved the file's version and time, and made other nodes recall its token.

**Fix.** Recalls [no longer purge](k3-old-size-and-pages.md). Once a file that is open for reading and writing has pages, a newer version alone does not purge it either
(`Inode::spares_pages`): other nodes' changes come as refreshes. The kernel would still purge for a new time, so it is made to discard each reply with the file's attributes.
`stat` shows the reply and not the inode, so its times stay right.

A purge that is needed can still fall within such a `read`: for another node's write, a lock or a change of size. It unmaps the pages too. So before we answer, `/proc` is asked where the caller's
buffer is and whether all of it is still mapped (`fuse/src/ops/orphans/guess.rs`). For `readv` and `io_submit` the addresses are read from the caller's memory (`kernel/buffer.rs`). A page that
has been read anew since the request came is not the one that was pinned. In either case the call gives `EINTR`, or a short count.

The buffer of an `io_uring`, or of a caller hidden from `/proc`, cannot be found. But a pin dirties its page, so the page cannot be purged without a write-back. Such a read gives `EINTR` if, since
that thread's last read through the descriptor, we have purged pages and a file that it may have mapped has been written back.

**Cost.** Each `stat` of such a file is a request, and new descriptors read it past the page cache. While a node has one, each of its reads past the page cache takes a look at `/proc`, on another thread.
The last rule also refuses, or cuts short, reads into ordinary memory: once for each such purge, in a process that uses `io_uring` and stores into a mapping, and in any process that is wholly hidden.
A program that takes a short count for the end of the file then misses the rest. That is still open: `fuse_direct_io` returns the bytes of a call's earlier pieces and hides the error of a later one.
The test is `pins::a_direct_read_into_ordinary_memory_is_not_cut_short`, in `calls`. Two fixes made it pass, and both lost data when a hidden caller read 8 MiB into a mapping ten times while another node wrote that file:

- Refusing only a call's first piece. Two reads gave their full count and lost 1 MiB each.
- Refusing nothing, and holding each write-back until the reads under way have been answered, so that no purge gets past a pinned page. Seven reads lost bytes, and the other two tests of `pins` failed.
  A write-back has its bytes from before the reply, and the purge then drops the page as clean.

With the refusal none was lost. So it stays: the old bug lost data although `read` and `msync` had succeeded, where this gives a true count, and the next read goes on from there. Nor can the call be
[restarted as an append is](k3-old-size-and-pages.md), since a hidden thread cannot be traced.

**Tests.** `mappings`: `stores::a_read_into_a_mapping_outlasts_*`, `a_vectored_read_into_a_mapping_outlasts_another_nodes_write`, `an_asynchronous_read_into_a_mapping_outlasts_another_nodes_write` and `a_slow_read_whose_page_another_thread_maps_again_outlasts_another_nodes_write`. `calls`: `pins`.

**Still open.** FUSE does not show pins, and `invalidate_inode_pages2` drops a page whatever refers to it. So bytes can still be lost:
- if the source is on another file system that pins its buffer, since we then hear nothing of the call. The test is `stores::a_read_from_another_file_system_into_a_mapping_outlasts_another_nodes_write`;
- if the buffer cannot be found and the kernel drops the pages unasked, as `fuse_file_mmap` does at each new mapping;
- if the kernel drops them at the instant of our reply, or another thread maps them again, or has a hidden read answered, before the request has reached us.
- if a write-back has cleaned the pinned pages before the request reached us, and a purge comes after our reply but before the caller has woken and dirtied them again. Any `close` of the file starts such a write-back.
  `stores::a_read_into_a_mapping_outlasts_a_write_while_a_thread_keeps_closing_the_file` showed it in 25 runs of 32 on a very busy machine, and in none of 28 when run alone. It was written because `a_read_into_a_mapping_outlasts_another_nodes_write_to_other_bytes` failed now and then, most likely when other tests'
  children closed their copies of its file; those tests now keep their descriptors to themselves. The order of events is from reading the code. Purges would have to wait for the caller of the last read, and that has not been tried.
  `pins::reads_into_a_mapping_and_writes_from_it_outlast_further_mappings` has met one of these once, at a load of over 200, on the commit "Record the result of pynfs": the witness reported the loss, and the read gave `EFAULT`.
  Fifteen more runs there passed, and so did fifteen with an earlier daemon. Which write-back had cleaned the pages is not known.

**What failed.** Writing other nodes' changes into the pages, rather than purging them, would need no look. We tried it on Linux 7.3 with two small FUSE servers, one holding a read into a mapping of the other's file.
The bytes outlasted a `FUSE_NOTIFY_STORE` into their page. But they were lost, and `msync` gave 0, after an `ftruncate` that lengthened the file, a `stat` that brought a new size, and a `write` to other bytes of the page.
In those the kernel purges by itself (`fuse_do_setattr`, `fuse_change_attributes`, `fuse_direct_io`). All that the server sees of the page is a write-back like any other, and `fuse_launder_folio` ignores an error in the reply.
