# host-3, holders-4: writes through `io_uring` were only buffered

**Found by** outside testers of old kernels and of open files (models). The third form was found in reading Linux's source for the fix.

The manual says that `io_uring` commits each write. It must, since [closing a ring's own descriptor waits for nothing](l4-closing-a-direct-descriptor.md).

| How it showed | Cause | Fix |
|---|---|---|
| On Linux 6.1, 70,000 bytes that a ring had written and closed through `O_RDWR` died with their node. | Only writes past the page cache were ever synced. | A cached write is synced by the same rules, unless the kernel sends `FSYNC` for it. Purges go round its locked page meanwhile. |
| A ring's write died with its node, if a plain `write` had come before it. | One plain write vouched for all others until the next `close`. | Each write is judged by its own thread. |
| With `O_DIRECT` no write through a ring was committed, on 6.1 or 7.3. | We took a ring to write from the program's own thread only with `O_NONBLOCK` as well. But `io_file_supports_nowait` also accepts a file that can be polled, as ours can. | A write with `O_DIRECT` is buffered only if `/proc` shows its thread in a call that writes, and not in `io_write`. |

The first fix also makes a cached write synchronous while another node owns the file's pages, as the manual says.

**Cost,** not timed. A commit for each of those writes. One read of `/proc` whenever a handle's writer is another thread than the last, and two for each write with `O_DIRECT`.
To commit every write with `O_DIRECT` would have been simpler, and far dearer for programs that use no ring.

**Tests.** `calls`: `rings::each_write_through_a_ring_is_saved_and_shown`, of whose 12 forms 9 failed before on 6.1, and 6 on 7.3.
`rings::rings_on_two_nodes_lengthen_one_file_side_by_side` passed before too. It guards against two such writers' waiting for each other.
