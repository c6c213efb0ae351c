# K5: `RWF_APPEND` overwrote other nodes' records

**How it showed.** `pwritev2` with `RWF_APPEND` overwrote a record that another node had saved 3 s before. In a race, half
of all records were lost. On one node, `RWF_NOAPPEND` appended all the same.

**Cause.** A `WRITE` has the descriptor's flags and not the call's. So `RWF_APPEND` arrives as a plain write at the kernel's
idea of the file's end, and we believed it.

**Fix** (`ops/appends.rs`). A write below any size that the kernel may have (`cache/ends.rs`) is what it seems. So is one at
the true end while this node has the write token, since every reading of it gives the same bytes. For any other we read the
call's flags from `/proc/TID/syscall`. For `io_submit` they are read from the caller's memory, and all the writes of the batch that could have sent the request must agree.

`io_uring` hides its flags, and `/proc` may show nothing at all. Such a write at the kernel's end of file is made under
the write token, and only if the file really ends there. Otherwise it fails with `ESTALE`, and the kernel is told the new size, so
that the same call works next time. To keep that rare, an `open` for writing settles the kernel's size if it is in doubt.

**Tests.** `appends`, in the `calls` suite.

**Cost.** A read of `/proc` for each append that goes through the leader, on another thread for AIO, and a knock at such an `open`. A hidden write at the end
takes the write token even of a contended file. An honest hidden write at exactly the old end is refused once.

**What that left.** A hidden `RWF_NOAPPEND` on an `O_APPEND` descriptor is refused, except at exactly the kernel's end of file. There
it is the very request of an ordinary append, and is served as one: if another node has appended meanwhile, the bytes land
after that node's rather than over them. `fuse_write_flags` adds only `O_SYNC` and `O_DSYNC` to the descriptor's flags, so nothing in the request tells the two apart.
`a_hidden_call_that_declines_to_append_lands_at_its_offset` showed this with `io_uring`. Before Linux 6.9 there is no such flag.

**What failed.** We refused that request unless the file really ends there. The test passed, but every ordinary append that the daemon cannot see into then gives `ESTALE` whenever another node has appended,
and `a_hidden_callers_records_stay_whole_though_the_kernel_cuts_them_up` failed. Shared manifests would be unusable from such programs, which is worse, so we took it out.

## The flags of a ring

We had called that a departure, because the two requests are the same bytes. But the kernel's record of a direct write leads to its `kiocb`, whose `IOCB_APPEND` is what `generic_write_checks` went by.

**Fix** (`fuse-sys/src/witness/appends.rs`). For a write that `/proc` does not show, and that may be at an end, an eBPF program finds the request in the kernel's table and reads that flag. It is attached to nothing.
So such a write lands where it was meant to, and no longer gives `ESTALE` at an old end. The rules above remain for writes through the page cache, which have no such pointer, and for a trial node with no eBPF.

**Cost.** A helper's run of that program for each such write. It was not measured.

**Tests.** The one above failed before, and passes. `a_rings_write_at_the_old_end_is_not_refused` is new.

## A 32-bit lock from the end

After a lapse the daemon reads a lock's `l_start` and `l_len` from its caller, to count them from the true end. It knew only the native layout, and gave a 32-bit program `ESTALE`. It now reads both of that program's layouts (`fuse-sys/src/reckoning.rs`).
The test is `gate::a_32_bit_lock_from_the_end_during_a_lapse_starts_at_the_true_end`, in `mappings`, which failed before.
