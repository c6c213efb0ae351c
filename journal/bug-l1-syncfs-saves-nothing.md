# L1: `syncfs` succeeds and saves nothing (open)

**How it shows.** A program writes 100,000 bytes, keeps the file open and calls `syncfs`, which returns 0. Its node dies within
750 ms. Other nodes read an empty file. `sync` and `sync -f` go the same way in the kernel. What `fsync` or `close` has confirmed is safe.

**Cause.** The bytes are in the daemon's buffer, and the daemon is not told. `fuse_sync_fs` returns at once unless `fc->sync_fs` is set.
Up to Linux 7.3 that is so only for virtiofs and, since 6.18, for `fuseblk`.

**What is done.** The mount serves `FUSE_SYNCFS`: it commits every buffer, and fails if a loss has not been reported. It also asks for
`FUSE_HAS_SYNCFS`, with which a privileged daemon gets that request on a plain mount. Linux 7.3 does not offer the flag. Its number,
bit 44, is that of the FUSE tree after 7.3; we have run no kernel that has it.

**What failed.** We mounted as `fuseblk.baton` on an empty loop device. The test then passed, which is also our only run of the code
above. But such a mount makes whoever drops its last reference send `DESTROY`, and wait for the reply beyond the reach of signals.
- After `umount -l`, which the documents advise, the daemon itself had the last reference. It hung in `fuse_conn_destroy` until the
  connection was aborted, and a reload or a stop would have hung with it.
- `umount -l` of a paused daemon's mount did not return.

The first could be mended by never closing a descriptor of the mount on its own thread. The second cannot: it can befall any
program that closes the last file of a detached mount. Such a mount also needs root, Linux 6.18 and a loop device, and
changes the type by which `mount.baton`, `umount.fuse.baton` and admins know it. We took it out again.

We also tried to make `syncfs` wait for the write-back of a dirty page, which the daemon could keep for that purpose. With such a page and the daemon stopped,
`syncfs` returned in 2 ms, while `fsync` waited. Linux 7.3 marks every FUSE mount `SB_I_NO_DATA_INTEGRITY`, so `sync_inodes_sb` only wakes the flusher. Before 6.16 a page's
write-back counted as over once the kernel had copied it. A dirty inode would be written with a request that is waited for, but the kernel dirties one only with
`FUSE_WRITEBACK_CACHE`, under which it ignores the sizes that other nodes give a file.

`syncfs` does wait for the flusher (`writeback_inodes_sb`), and the flusher for a dirty page's lock. In a small FUSE server we held such a lock with a `FUSE_NOTIFY_STORE` whose source
we kept from being read in, and `syncfs` waited until we let go. But it then gave 0 although the page's write-back failed, and `SIGKILL` did not end the holder. The mount's one flusher would
also be stuck whenever a write is buffered, and `sync` does not make that call at all. So we did not build it.

Last, we committed every write before it returns, by giving every handle `Access::sync`. The test passed, as did the `calls`, `fencing`, `sharing` and `programs` suites, 13 fault scenarios,
and a copy over 100 Mbit/s. It was slower, in one run of a debug build on an overloaded machine:

| | Buffered | Committed |
|---|---|---|
| 2,000 writes of 4 KiB | 0.13 s | 4.7 s |
| 1,000 writes of 64 KiB | 0.3 s | 6.0 s |
| 128 writes of 1 MiB | 0.5 s | 2.2 s |
| A short render task, median | 81 ms | 187 ms |

That alone would not have stopped us. But `a_pause_of_five_seconds_costs_no_error` failed twice out of two, since writing its 20,000 files took more than the 180 s that it allows. With buffers
it passed under no less load. In a later run of all 28 fault scenarios, 26 passed, and that one and `a_stalled_holder_of_20000_files_is_fenced` failed in the same way.
The machine was overloaded each time, and an idle one was not tried. Those two would also no longer meet a buffer, and `syncfs` would still
not wait for stores into mappings. We took it out. `O_DSYNC` gives the same to any program that wants it.

**Test.** `what_syncfs_has_returned_for_is_saved`, in the `calls` suite, is expected to fail.
