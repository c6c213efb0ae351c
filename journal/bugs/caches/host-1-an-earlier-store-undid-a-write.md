# host-1: on Linux 6.1, an earlier store undid a confirmed write

**Found by** an outside tester of old kernels (a model).

**How it showed.** A program stored `busy` into a shared mapping, wrote `done` over it through an `O_WRONLY` descriptor, and called `fsync`. Every node then read `busy`.
A `read` through `O_RDWR | O_APPEND` missed the program's own store.

**Cause.** Those handles go past the page cache on every kernel. We relied on `fuse_direct_io` to write the range's dirty pages back first. That of 6.12 does, and that of 6.1 does not.
So the write was placed first, and its own purge then wrote the older store over it.

**Fix.** On a kernel that cannot map such handles, the daemon yields the range's pages before it places the write or serves the read (`save_earlier_stores`).

| Option | Outcome |
|---|---|
| Mask the written bytes out of the next write-back | It does nothing for reads. Not built. |
| Write the pages back and keep them | That takes an open descriptor, and `io_uring` shows us none to borrow. Not built. |

**Cost.** Before Linux 6.6, one purge for each such call that covers a page that can be stored into. Not timed. Direct I/O that is filling that page gets `EIO`, now for a read too.

**Tests.** `mappings`: `written::a_write_is_not_undone_by_an_earlier_store` and `written::a_read_through_a_descriptor_that_appends_sees_an_earlier_store`. Both failed before under `scripts/test-old-kernel`, on 6.1.
