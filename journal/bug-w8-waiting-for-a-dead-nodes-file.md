# W8: calls that waited for a dead node's file held up other files (partly open)

**How it showed.** After one death, saving a new file on a healthy node waited 7 s, until the dead node's lease ended.

**Causes and fixes.**
- 130 threads each wrote 1 MiB to files that the dead node held. Each reserved buffer memory and then waited for the write token, so
  none was left for other files. `Client::admit` now gets the token first. A write that goes straight through reserves nothing.
- One program overwrote such a file and another unlinked it. The first waited inside `SETATTR` with the file's lock in the kernel, and
  the `unlink` waited for that with the directory's. An `open` for writing now waits for the other writer, as one for reading does.
  The kernel holds no lock then.

**Tests.** `dead_writers`, in the `calls` suite.

**Cost.** An `open` for writing recalls another node's write token even if nothing is then written.

**What is left.** The second case remains where no such `open` comes first: for a descriptor that was open before the dead node took the
token, for `truncate` by name, and for `O_CREAT | O_TRUNC` of a name that the kernel took to be absent. The kernel takes the file's lock
before it sends `WRITE` or `SETATTR`, and `vfs_unlink` waits for it under the directory's lock before it sends anything. We could
free them only by failing a write that promise 5 says will succeed, or by accepting one that has no token. Nothing was tried. The wait
ends with the lease. `so_does_a_write_through_a_descriptor_that_was_open_already` shows it, and is expected to fail.
