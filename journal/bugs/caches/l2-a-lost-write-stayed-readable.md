# L2: a write that was lost stayed readable on its node

**How it showed.** A node was cut off just before a store into a mapping was saved, and lost its lease. Long after it was back, a new
`open` there read the dropped bytes, while other nodes read the old ones.

**Cause.** A closed file's pages are kept, and dropped at the next `open` only if the file's version has changed. A dropped write
changes no version, and the loss purged only files with readers.

**Fix.** Whenever writes are dropped, the client calls `Kernel::dropped_writes`, which purges the file's pages, open or not.

**Test.** `fencing`: `a_write_that_went_with_the_lease_is_not_read_from_a_closed_files_pages`.

**Cost.** None.
