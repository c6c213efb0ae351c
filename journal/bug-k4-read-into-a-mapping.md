# K4: bytes that `read` put into a mapping vanished

**How it showed.** A program copied a file into a mapping of another, and synced it. Most copies lacked pages if a thread called `fstat`, or another node read a byte.

**Cause.** A `read` past the page cache pins its buffer. A purge drops even pinned pages, and the bytes then land in orphans. The node's own write-backs set purges off: they
moved the file's version and time, and made other nodes recall its token.

**Fix.** Recalls [no longer purge](bug-k3-old-size-and-pages.md). Once a file that is open for reading and writing has pages, a newer version alone does not purge it either
(`Inode::spares_pages`): other nodes' changes come as refreshes. The kernel would still purge for a new time, so it is made to discard each reply with the file's attributes.
`stat` shows the reply and not the inode, so its times stay right.

A purge that is needed can still fall within such a `read`: for another node's write, a lock or a change of size. It unmaps the pages too. So before we answer, `/proc` is asked where the caller's
buffer is and whether all of it is still mapped (`fuse/src/ops/orphans.rs`). For `readv` and `io_submit` the addresses are read from the caller's memory (`kernel/buffer.rs`). A page that
has been read anew since the request came is not the one that was pinned. In either case the call gives `EINTR`, or a short count.

**Cost.** Each `stat` of such a file is a request, and new descriptors read it past the page cache. While a node has one, each of its reads past the page cache takes a look at `/proc`, on another thread.

**Tests.** `mappings`: `stores::a_read_into_a_mapping_outlasts_*`, `so_does_a_vectored_read`, `so_does_an_asynchronous_read` and `so_does_a_slow_read_whose_page_another_thread_maps_again`.

**Still open.** FUSE does not show pins, and `invalidate_inode_pages2` drops a page whatever refers to it. So the bytes can still be lost to a needed purge when the look cannot see them: with `io_uring`, a source
on another file system that pins its buffer, or a caller hidden from `/proc`. They can also be lost if another thread maps the dropped pages again before the request has reached us, or if the kernel drops them
itself at the instant of our reply. The test is `stores::so_does_a_read_from_another_file_system`. There we hear nothing of the call. Writing other nodes' changes into the pages, rather than purging them,
would need no look, but would overwrite stores that are made meanwhile. It has not been attempted.
