# What Linux would have to change

Some [open bugs](../../docs/known-issues.md) are settled inside the kernel, which asks the daemon nothing. A reviewer who had not made those arguments (a model) read each in the source of Debian's Linux 6.12.124.
Their tests still fail on 7.3, whose source was not read. None of these changes has been built, and the sizes are estimates.

| Bug | Why the daemon cannot mend it | The change | Lines |
|---|---|---|---|
| [F10](../bugs/fencing-and-locks/f10-flock-on-a-directory.md), a lock on a directory | `fuse_dir_operations` has no `.flock` or `.lock`, so the lock stays local. So it does on NFS. | Add both, as Ceph has. | 10 |
| [M11](../bugs/caches/m11-running-programs-and-leases.md), leases | `fuse_file_operations` has no `.setlease`, so `kernel_setlease` grants them by `generic_setlease`. | Let a mount refuse them with `simple_nosetlease`, as NFS 3 and Ceph do. | 5 |
| [X12](../bugs/caches/x12-position-after-racing-appends.md), the position after an append | `generic_write_checks` takes the offset from `i_size` before any request, and the reply has only a count. | Return the offset in the reply, and set `ki_pos`. That would also end the refusals after a lapse, and the supervisor's holders. | 10 |
| [K4](../bugs/caches/k4-waiting-for-pins-before-a-yield.md), direct I/O into a mapping | `invalidate_complete_folio2` spares only a dirty page, whatever its pins. `fuse_file_mmap` gets there unasked. | Spare a page that is `folio_maybe_dma_pinned`, and have `fuse_reverse_inval_inode`, which ignores the outcome, return `EBUSY`. | 5 |
| [F14](../bugs/fencing-and-locks/f14-a-failed-close-keeps-a-lock.md#reporting-to-sync_file_range-again), `sync_file_range` | It hears only of failed write-backs. After one, `fuse_flush` returns before it sends `FLUSH`, so locks would leak. | Send `FLUSH` regardless. | 5 |
| [Room](../bugs/space-and-shortages/user-2-accepted-writes-are-refused-for-room.md), refusing a store but not a load; [programs-2](../bugs/caches/programs-2-stores-are-dated-when-saved.md) | `fuse_page_mkwrite` sends no request. | Send one, which can refuse the store, and date it. | 25 |
| [L1](../bugs/caches/l1-a-tripwire-for-syncfs.md#what-is-left), `syncfs` | Only virtio-fs sets `sync_fs`, so a plain mount is sent no `FUSE_SYNCFS`. | Let a daemon ask for it. The mount already sets the flag for that, `FUSE_HAS_SYNCFS`, which 7.3 lacks. | |
| [K3](../bugs/caches/k3-old-size-and-pages.md), `FIONREAD` | `do_vfs_ioctl` gives `i_size_read` less the position. | Revalidate first. | 5 |
| [K8](../bugs/caches/k8-dot-dot-is-the-old-parent.md), `getcwd`; [names-6](../bugs/names/names-6-an-open-files-old-path.md) | `getcwd` and `d_path` read the kernel's own tree, and no notification moves a name. | Add one that calls `d_move`, and revalidate in `getcwd`. | 60 |
| [X3](../bugs/caches/x3-mapping-with-nobody-to-purge-it.md), [K11](../bugs/caches/k11-old-access-control-list.md), a frozen node | A mapped load runs no code, and `__get_acl` returns the cached list. Only a running process can have either dropped. | Give the connection a deadline, at which the kernel drops both. | 50 |

## Where the argument falls short

- **names-6 and [programs-7](../bugs/names/programs-7-a-renamed-link-shows-as-deleted.md) need the kernel only in part.** For an `O_PATH` descriptor, and for a log that another node appends to, a fix was built and passed its test. Each was removed because renames then waited for stopped nodes.
  So they stay known issues. The notification would spare the daemon its own renames and their locks, but not the wait for a node that is silent.
- **X12 could be mended without the kernel,** by a thread that keeps the file's lock on every node but one. Appends to a shared log would then go node by node. That has not been built.
  [Stopping the caller](../bugs/caches/pages-5-a-shell-lost-a-record-after-a-freeze.md) mends it too, and is done after a lapse.
- **F14's change is not enough by itself.** Any `close` would still return another descriptor's failed write-back, which is one reason why the last attempt was removed.
- **K4's change moves the problem.** A pinned page could not be dropped, so another node's write would wait for the direct read, and a pin that lasts would need a limit.
- **M11's change gives an honest error,** and no leases across nodes. `fs.leases-enable=0` does the same today for a whole machine.
