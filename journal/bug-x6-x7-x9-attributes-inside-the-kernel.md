# X6, X7 and X9: old attributes that the kernel serves without asking (open)

These were found by reading, and are listed in `docs/semantics.md`.

**X6, two threads at one instant.** `fuse_change_attributes_common` marks the attributes valid before it stores them, and `fuse_update_get_attr` reads both with no lock. A `stat` in
between gets the previous ones. No request is involved. Giving attributes no lifetime would close it, at a request for each step of every path; that was not attempted. It has no test:
a run of 3.8 million racing calls did not show it.

**X7, a directory's times.** A mount keeps its tokens [through its own change](tokens-through-own-changes.md). Another node's look at the name recalls them, but a look at only the directory's
times does not, so until the call returns other threads of its node may see the old name. Not yet attempted, and it has no test.

**X9, `AT_STATX_DONT_SYNC`.** For this flag `fuse_update_get_attr` copies the inode's fields whatever their age, as `statx(2)` allows. A fix would have every change wait until each
kernel that has the inode had been told; not attempted. `statx_without_sync_shows_a_size_that_another_mount_has_saved`, in `coherence/evictions.rs`, is expected to fail.
