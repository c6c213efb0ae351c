# pages-7: the daemon keeps a file system that is mounted in the tree busy (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A program polled a directory, a tmpfs was mounted on it, and another node changed the covered directory. `umount` of the unused tmpfs gave `EBUSY`, once for 513 s.

**Cause,** by reading. The renewer opens directories again by path, crosses the mount, and keeps them open (`fuse-coherence/src/ttl/renewer.rs`). Its listings also show in `inotify`.

**Fix to try.** Open beneath the mount's root with `RESOLVE_NO_XDEV`, in `Door::ask_for_lifetime` too.

**Test,** which is expected to fail: `covers::a_file_system_on_a_directory_that_was_polled_can_be_unmounted`, in the suite `guards`.
