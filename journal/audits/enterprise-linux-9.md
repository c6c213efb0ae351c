# What the mount needs of Enterprise Linux 9's kernel

**No kernel of Enterprise Linux (EL) 9 was run.** The package registries have none. Nothing that was read shows a promise to fail there, and [what was not seen](#what-nothing-checks) is listed last.

| Evidence | Use |
|---|---|
| EL 9.5's headers, `5.14.0-503.40.1`, from conda-forge's `kernel-headers_linux-64` | Read. They show interfaces, and no structure, symbol or behaviour. |
| Debian 11's Linux 5.10.0-46 | Booted under emulation, for its symbols, its BTF and `baton doctor`. |
| Debian 12's Linux 6.1.0-47 | The same. CI runs tests of mounts on it. |
| Debian's sources of both | `fs/fuse` was compared: `dir.c`, the paths of I/O in `file.c`, the notifications, and the updates of attributes. |

Those two bracket EL 9 only roughly. Its FUSE is 5.14's with backports from as late as 6.5, and Debian's 5.10 has a later fanotify than it. No copy of its source was found whose release could be told.

## Interfaces

| The mount uses | 5.10 | EL 9.5 | 6.1 | Without it |
|---|---|---|---|---|
| FUSE's locks, access control lists and `AUTO_INVAL_DATA` | yes | yes | yes | It refuses. |
| `SETXATTR_EXT`, and so the earlier `HANDLE_KILLPRIV_V2` | no | yes | yes | It refuses. |
| `MADV_POPULATE_WRITE`, and `ino` in `fdinfo` | no | yes, and by its version | yes | It refuses, by the version. |
| Taking an entry from an eBPF hash | no | by its version | yes | The same. |
| Raw tracepoints, queues, batched lookups and `probe_read_kernel` | | yes | yes | It refuses, since it loads its programs and runs one before it mounts. |
| BTF of the `fuse` module | no | [by its configuration](../bugs/caches/k2-k4-on-older-kernels.md) | yes | It refuses, and names the field. |
| fanotify's permission events, `FAN_MARK_FILESYSTEM` and `FAN_REPORT_TID` | | yes | yes | It refuses. |
| `fsopen`, `open_tree`, `openat2`, `pidfd_getfd`, `close_range` and `kcmp` | | numbered | yes | Linux 5.11 has them all. |
| `FOPEN_NOFLUSH` | no | yes | yes | The gate answers the `FLUSH`. |
| `HAS_EXPIRE_ONLY` | no | yes | yes | A directory's move can take 2 s. |
| `FAN_MARK_EVICTABLE` | yes | **no** | yes | While a job holds on to a lost lock, every read on its node passes the gate. |
| `DIRECT_IO_ALLOW_MMAP`, `NOTIFY_RESEND`, `MOVE_MOUNT_BENEATH`, errors from fanotify, FUSE 7.44 | no | no | no | [The fallbacks](../../docs/semantics.md#older-kernels) that 6.1 takes. |

So EL 9.5 should get the same answers from FUSE as Debian's 6.1, and take the same paths but for the gate's exemptions, which are [a known issue](../bugs/fencing-and-locks/jobs-2-a-lost-lock-shut-the-whole-gate.md#what-is-left).
Two choices go by the version, and take EL 9 for old. That is the safe side: they give `EIO` for `EAGAIN`, and `ENOMEM` for `EIO`.

## Fields that the eBPF programs read

All 67 paths were looked up in the BTF of both kernels, and 5.10's `fuse_*` structures in its source.

- Every path that the witness needs is in both, with `page` for `folio`, `pages` for `folios` and `user_pages` for `is_pinned`. The hash of requests is the same function. Which of two names applies is asked of BTF, so a backport counts.
- Whether references count as pins is asked there too, for FUSE and for disks separately.
- 5.10 lacks four fields of `io_uring`: `io_kiocb.cmd`, `io_kiocb.cqe.res`, `iov_iter.iter_type` and `iov_iter.ubuf`. A kernel without them mounts. Its appends of over 1 MiB through a ring are
  then placed piece by piece, and [torn if their caller stalls for 5 s](../bugs/caches/programs-6-an-append-from-a-mapping-is-torn.md#what-is-left). EL 9.5's header has operations from Linux 6.7, so it should have the fields.

## Functions that are looked for in stacks

| | 5.10 | 6.1 |
|---|---|---|
| The 18 whose absence is taken for proof | all but `filemap_read` | all |
| Suffixes among them | `link_path_walk.part.0` | `link_path_walk.part.0.constprop.0` |
| The wait for a page | `wait_on_page_bit_common` | `folio_wait_bit_common` |
| `request_wait_answer`, `do_linkat`, `filename_create`, `walk_component`, `fuse_perform_write` | there | there |
| Inlined | `lookup_slow`, `lock_trace`, `fuse_direct_write_iter`, `fuse_cache_write_iter` | the same |

Suffixes were handled already: `symbols::vet` ignores them, and both readers of stacks cut them off. Each function that was inlined is looked for by a neighbouring frame's name too.

## Linux 5.10 still does not mount

Ten lines, which accept the short `SETXATTR`, let `baton dev` mount it. A real node would then refuse twice more, for the module's BTF and for `filemap_read`. Taking those checks out would bring back
[lost direct I/O](../bugs/caches/k4-a-witness-of-lost-pages.md), and the barrier could not dirty its page. Tests there would run without the witness, which no real node does. So the lines were left out.

What 5.10 can do was tried once, under emulation. `baton doctor` and `baton init` refused to mount, and `init` left nothing behind. Five storage nodes formed a cluster, passed `fsck`, and went through a kill and a reload.
They held no files, since that guest could not mount.

## What was changed

- From memory, Linux 5.13 would have passed every check, and it lacks three things that are needed only once programs run. A kernel before 5.14 is now refused by its version.
- The refusal of an old FUSE says which kernel is needed, and what an older machine can do.

## What nothing checks

- **Behaviour that changed between 5.10 and 6.1,** of which EL 9 may have either side. No test of a mount has run on the older one.

  | In 5.10 | Why it should do no harm |
  |---|---|
  | `NOTIFY_STORE` raises the size, and leaves the attributes' lifetime running. | The size is one that the kernel has been told, or that a write is about to give. A file that is poisoned has had its attributes dropped with its pages. |
  | `link` adds one to a count that the reply has raised already. | It ends the attributes' lifetime too. |
  | `rmdir`, a rename over a file and a write that fails do not void a reply that is on its way. | Not shown. If the mount counts on that, a `stat` on the same node could give the old count of links. |
  | A purge writes a page back without waiting for its earlier write-back. | Not shown. From memory that was mended in 5.11, and so before EL 9. |

- **Inlining.** A function can be in `/proc/kallsyms`, and yet be inlined at one call. The waits for a page and `request_wait_answer` are not vetted at all. Where they are missed, a caller is taken to be still at work, or to be held up.
- **SELinux,** which EL enforces. A rule against fanotify or `bpf` is met before the mount, and refused. One against reading other processes' stacks or memory would not be.
- **Releases before 9.5,** whose headers were not read.
