# Zeros: a cached `read` that is preempted while the file grows

**How it would show.** A thread reads a file through the page cache while it is lengthened, and gets the new length, with zeros where the old last page ended. It was found by reading the kernel.

**Cause.** `filemap_read` takes a reference to the page in `filemap_get_pages`, and only then reads the file's size. It holds no lock in between. We purge the padded page before the size
rises, but a thread that already has it copies from it all the same.

**Still open.** No fix has been attempted. These were considered:

| Option | Why not |
|---|---|
| Put the new bytes into the old page first | `fuse_notify_store` raises the size before it copies, so every reader could see the zeros. |
| Read every file whose size is not a multiple of a page past the page cache | It is right, but nearly every warm `read` would be a request. |
| Hold the size back until the page has no references, which `POSIX_FADV_DONTNEED` shows | A pipe keeps a reference for as long as it likes, and the writer would wait for that. |

**Test.** `mappings`: `sizes::a_reader_that_is_preempted_while_the_file_grows_gets_no_zeros`. It has never been seen to fail. It was run only with `preempt=none`, where nothing between the two
steps gives up the CPU. It needs `preempt=full`, or a virtual CPU that its host stops there.
