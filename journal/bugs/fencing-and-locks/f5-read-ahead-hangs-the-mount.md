# F5: any user could hang the mount with `posix_fadvise`

**How it showed.** `open(O_WRONLY)`, `POSIX_FADV_WILLNEED` and `pwrite` left the mount's thread in `fuse_reverse_inval_inode` for good.

**Cause.** A small file with no reader was purged on the mount's own thread, because no page of it could be locked. But a handle that
cannot read can start read-ahead, so the thread waited for a read that only it could answer. Preloading assumed the same.

**Fix.** Both now need the file to have no handle at all (`Inode::handles`), which is also counted after a crash. The kernel holds a
handle's release back until its read-ahead has been answered, so with none no page is locked.

**Cost.** A write to a cached file that is open only for writing now purges on a helper thread.

**Test.** `mappings`: `sizes::read_ahead_through_a_handle_that_cannot_read_does_not_hang_the_mount`.

**Found in review.** When its window ends, a daemon gave the kernel a huge size by storing a byte at 2^62, on the mount's thread. (The supervisor does so now.) A user
could then start read-ahead there. If the window ended again before the true size was back, the second store waited for that read, for good. Each store
now goes into a page beyond all earlier ones. The test is `lapses::read_ahead_at_a_huge_size_does_not_hang_the_mount_in_a_second_pause`; without the fix it
needs luck to fail. Random mixes of read-ahead, truncation, holes, mappings and `execve` with dirty pages, as an ordinary user for 45 s each, hung nothing.
