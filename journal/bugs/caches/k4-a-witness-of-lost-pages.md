# K4: what cannot be prevented is an error

**Problem.** A purge drops a page whoever has pinned it, and the kernel purges unasked ([K4](k4-read-into-a-mapping.md)). With a logged owner of pages, 7 of 18 events during another
file system's direct read into a mapping still lost its bytes, and `msync` gave 0. Our own reads were refused on a guess, which cut reads into ordinary memory short.

**Rule.** Whoever fills a page that it holds dirties it afterwards, and `folio_mark_dirty` sets the flag even if the page is in no file. So a page that is dropped while it has a
user, and then becomes dirty, is a lost write. `fuse-sys/src/witness.rs` has the eBPF programs that see this, and `fuse/src/ops/orphans.rs` what the mount does about it.

| Tracepoint | Its program |
|---|---|
| `mm_filemap_delete_from_page_cache` | records a page of this mount that has another user, lies below the file's size, and whose file is open for writing |
| `mm_page_free` | records a loss if such a page is dirty |
| `fuse_request_send`, `fuse_request_end` | list this mount's requests that have pinned pages, so that a read's own pages can be looked at before it is answered |
| `kfree` | sees such a read unpin them. It is attached only once a read of ours goes into a mapping |

`fsync`, `msync`, `close` and an unlock also look at the recorded pages that have not been freed. If one is still pinned by another file system they wait for it, and give `EIO` after 5 s.
With 16,384 records unresolved, the next counts as a loss in every file that may have been stored into. All state is in the maps. Their descriptors and the attachments lie in a message that a
socket has sent to itself, and the supervisor keeps that socket, so a reload leaves no gap.

## Options

| Option | Outcome |
|---|---|
| Count each pinned page that is dropped | The prototype. A pin for a direct *write* looks the same, and every `write` to this mount pins its source. So writing out of a mapping while another process maps the file would fail the file's writers. Not built. |
| Forgive a record if some read was refused meanwhile | A hidden read would forgive another file system's pin, in silence. Not built. |
| Forgive a refused read's pages at its reply | The caller dirties them after it has woken, and the purge goes on meanwhile. Hence `kfree`. |
| Keep the programs attached | Each page that the machine frees would run a program for each mount. They are attached at the first page that can be stored into, and detached 5 s after the last such file is closed. |
| Attach on the mount's thread, and once at the start as a trial | Built, and replaced in "Attach the witness's programs on another thread, and only when needed". Attaching can wait for RCU: two first faults of three took 347 and 491 ms. |
| C, clang and `aya` | `cargo install` would need clang, or an object file in the repository. `aya-obj` does not show a structure's members, so it is no help without one. |
| `btf-rs` for the offsets | It is under the LGPL. Our reader has 160 lines, and takes a module's BTF too. |

The programs declare the licence `Dual MIT/GPL`, without which the kernel does not let them read its memory.

## Cost

On a virtual machine with Linux 7.3 and a load average above its 32 cores. Each figure is the best of 1,500 passes over 256 pages, in three alternating runs.

| Nanoseconds a page | No file mapped | Five mounts, each with a mapped file | For each mount |
|---|---|---|---|
| Write to tmpfs, and truncate | 2,474 to 2,543 | 3,014 to 3,354 | 100 to 160 |
| Fault anonymous memory in, and free it | 1,965 to 2,013 | 2,246 to 2,358 | 45 to 70 |

So a mount costs others 2 to 6% of a page's life while it has such a file, and nothing otherwise. The first fault, which attaches, took 1.4 to 5.6 ms in 15 tries, and 100 ms in another.

## Tests

`calls`: `pins`, with the 18 events in `pins::foreign`. They have passed on Linux 7.3, and under emulation on Debian's 6.18, whose FUSE structures differ.

A direct read from a real disk was raced against a second `mmap` 200 times. Before, 71 reads were lost in silence. With the witness 136 gave `EIO`, and one was missed, for the first reason below.

**A wrong guess.** The first test of our own reads unmapped each second mapping, and got `EIO`. We suspected the excuses, but a `munmap` writes pinned pages back, and the test passed once it kept them: the second case below.

## What is left

- If a pinned page is written back during a disk's read, Linux leaves it to a worker to dirty it again after the call has returned (`bio_check_pages_dirty`), on any file system. An `msync` at that instant
  finds nothing to save. In three such cases the next `msync` saved the bytes twice, and gave `EIO` once.
- If a read of ours goes into a page that has been written back since it was pinned, and a purge comes before its caller wakes, the bytes are lost. That now gives `EIO`.
- The `EIO` is needless if the bytes had been written back before the page was dropped, or if a direct write from it lasts 5 s.
- Before Linux 6.12, without BTF, or if `bpf` was denied, there was no witness. [That has been mended](k2-k4-on-older-kernels.md), and FUSE's two tracepoints are no longer used.

**An outside checker** raced direct reads from a disk into a mapping against stores, mappings and truncations for 20 s, on one node and on two. No byte was lost in silence. In 24 s of writes out of mappings no call failed.
A plain `read` of this mount into a mapping that other threads were mapping again and writing to gave `EINTR`, and within a second the `EIO` of the second case above.
