# L4: closing an `io_uring` direct descriptor saved nothing

**How it showed.** A program opened a file into a ring's own table, wrote 70,000 bytes and closed it, all through the ring. Another node then found the size to be 0, in 17 to 54 of 59 tries.
If the writer's node died just then, the bytes were lost.

**Cause.** The kernel sends `FLUSH`, and waits for it, only when a descriptor leaves a process's table. A direct descriptor was never there. Closing it sends only `RELEASE`, in the background.

**Fix.** A write is buffered only if a `FLUSH` is sure to follow. That is so once a program's own thread has written through the handle, and until the next `FLUSH`. A ring writes from threads
that the kernel names `iou-…`, unless the file has both `O_NONBLOCK` and `O_DIRECT`. Those writes, and any whose caller the daemon cannot see, are saved before they return (`will_be_flushed`).

**Cost.** One read of `/proc` at a handle's first write, and at its first after each `close`. A commit for each write through a ring, and for every write if the daemon is in another
pid namespace than its callers.

**Not covered.** Before Linux 6.6, a file that is open for both reading and writing is written through the page cache, and those writes were still buffered. We ran only Linux 7.3. [That and two more holes have since been mended](host-3-holders-4-io-uring-saved-nothing.md).

**Test.** `closing_a_direct_descriptor_saves_its_writes`, in the `calls` suite.
