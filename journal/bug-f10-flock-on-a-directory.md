# F10: `flock` on a directory does not exclude other nodes (open)

**How it shows.** Five nodes each hold `LOCK_EX` on one directory, with no fault.

**Cause.** `flock(2)` in `fs/locks.c` calls the file's `flock` operation if it has one, and otherwise keeps the lock in the kernel. In
`fs/fuse/dir.c`, `fuse_init_dir` gives every directory `fuse_dir_operations`, whatever was agreed at `INIT`, and that table has neither
`flock` nor `lock` (read at Linux commit 006ff7498fe8). So no request is sent. The patch that later gave that table
`setlease` adds neither, and the test still fails on Linux 7.3.

**Why a daemon cannot fix it, or even give an error.** The last that it hears is `OPENDIR`, which is the same for `flock` as for `ls`.
Refusing that, or making it exclusive, would stop listings. Taking the lock on each other node's kernel, after finding it in `/proc/locks`,
comes too late: the call has returned. The one hook on the way is `security_file_lock`, which belongs to security modules. A BPF module there could
refuse the call on kernels that are booted with one. That is a kernel component, and has not been attempted. The real cure is two lines in that table.

**Test.** `fencing`: `a_lock_on_a_directory_excludes_other_nodes`, which is expected to fail.
