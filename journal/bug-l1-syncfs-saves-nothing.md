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

The cure that is left is to commit every write before it returns, which `O_DSYNC` does for those who want it. On a busy machine that took 4 KiB writes from 0.15 to
1.9 ms each. We have not imposed it on all programs.

**Test.** `what_syncfs_has_returned_for_is_saved`, in the `calls` suite, is expected to fail.
