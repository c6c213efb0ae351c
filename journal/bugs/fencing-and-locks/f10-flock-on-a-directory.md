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

**Stand-ins were built and tried,** in the commit "Try stand-in locks on directories that two nodes have open". Of the mounts that have a directory open, one has a lock on it in the log.
On each of the others the daemon holds an `flock` itself, until `/proc/locks` shows a waiter and the turn can be had. One run each, with a debug build of five nodes on four busy cores:

| | Without | With |
|---|---|---|
| Three nodes each add 20 to a counter under `flock DIR` | 8 | 60 |
| The only locker's `LOCK_NB` is refused, while another node merely has the directory open | 0 of 100 | 100 of 100 |
| The same with a new descriptor each time, while four nodes list the directory | 0 of 161 | 15 of 76 |
| Median time of those listings | 0.6 ms | 54 ms |

So it does exclude. But a program that is right today, and keeps to one node, fails for an `ls` elsewhere. It was removed. The time could be tuned, since it is mostly the trial's own polling. The refusals cannot all go:
two nodes have the directory open, neither is asked before it grants, so one must refuse a lone locker. The trial also lacked a handover, and any fencing of a holder whose lease ends.

**Sparing listings was tried too,** in the commit "Try stand-in locks only for directories that are not opened to be listed". It put stand-ins up only for opens without `O_DIRECTORY`, as that of `flock(1)` is. One run each:

| | Without | With |
|---|---|---|
| The counter | 20 | 60 |
| A lone `LOCK_NB` is refused, while another node has the directory open by `opendir` | 0 of 100 | 0 of 100 |
| The same beside a plain `open`, as for an `fsync` of the directory: with a new descriptor each time | 0 of 100 | 8 of 100 |
| And with one descriptor | 0 of 100 | 98 of 100 |
| `flock -s -n` beside another node's shared lock | granted | refused |

So right programs still fail, and it was removed. The last row cannot be mended without a loss elsewhere: a stand-in must be exclusive to keep a reader from another node's writer, and neither daemon is asked which mode its kernel grants.

**Test.** `fencing`: `a_lock_on_a_directory_excludes_other_nodes`, which is expected to fail.
