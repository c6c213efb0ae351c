# K5: `RWF_APPEND` overwrote other nodes' records

**How it showed.** `pwritev2` with `RWF_APPEND` overwrote a record that another node had saved 3 s before. In a race, half
of all records were lost. On one node, `RWF_NOAPPEND` appended all the same.

**Cause.** A `WRITE` has the descriptor's flags and not the call's. So `RWF_APPEND` arrives as a plain write at the kernel's
idea of the file's end, and we believed it.

**Fix** (`ops/appends.rs`). A write below any size that the kernel may have (`cache/ends.rs`) is what it seems. So is one at
the true end while this node has the write token, since every reading of it gives the same bytes. For any other we read the
call's flags from `/proc/TID/syscall`.

AIO and `io_uring` hide their flags, and `/proc` may show nothing at all. Such a write at the kernel's end of file is made under
the write token, and only if the file really ends there. Otherwise it fails with `ESTALE`, and the kernel is told the new size, so
that the same call works next time. To keep that rare, an `open` for writing settles the kernel's size if it is in doubt.

**Tests.** `appends`, in the `calls` suite.

**Cost.** A read of `/proc` for each append that goes through the leader, and a knock at such an `open`. A hidden write at the end
takes the write token even of a contended file. An honest hidden write at exactly the old end is refused once.

**What is left.** A hidden `RWF_NOAPPEND` on an `O_APPEND` descriptor is refused, except at exactly the kernel's end of file. There
it is the very request of an ordinary append, and is served as one: if another node has appended meanwhile, the bytes land
after that node's rather than over them. `fuse_write_flags` adds only `O_SYNC` and `O_DSYNC` to the descriptor's flags, so nothing in the request tells the two apart. Refusing it would
refuse every contended asynchronous append, which the first two tests forbid. For Linux AIO alone the flags could be read from the caller's memory; that was not attempted.
`a_hidden_call_that_declines_to_append_lands_at_its_offset` shows this, and is expected to fail.
