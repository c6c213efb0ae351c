# K17: `munmap` returned before other nodes' mappings showed the stores

Found by a tester of the mount.

**How it showed.** A program mapped a file, closed the descriptor, stored, and unmapped. A mapping on another node still had the old bytes when `munmap` had returned, in 20 tries of 20.
It caught up a moment later. A `read` was right, and nothing was lost.

**Cause.** `close` and `fsync` wait for other nodes' refreshes. `munmap` sends neither: it waits only for the write-back, and we answered that as soon as the bytes were buffered.

**Fix.** Once a descriptor that can store into the file has been closed on the node, a write-back is answered only when it has been committed and settled (`ops/mappings.rs`).

**Cost.** Each such write-back, of up to 1 MiB, waits for a commit and for the other nodes that have the file open, which takes 2 s if one has just died. It is paid even if no other node has the file open.
With the descriptor closed, `msync` of 24,576 scattered pages took 13.7 s instead of 0.84, and of 64 MiB in one piece 0.56 s (debug builds, a loaded machine, one run each).

**Test.** `mappings`: `refreshes::stores_show_in_another_nodes_mapping_once_munmap_has_returned`.

**What that left open.** A purge waits for a write-back too, and another node's refresh can be waiting for that purge. So the write-back is answered at once if the node begins to purge any file that may have stores, or a call here
has this file's lock. It has to be: the same write-back serves `munmap` and the purge, and `munmap` sends nothing after it that it waits for. Beside a third node's writes, 17 loads of 199 were still old.
The test is `refreshes::so_they_do_while_a_third_node_writes_the_file`.

**The second fix** came with [one logged owner](one-owner-of-storable-pages.md). The write-back now waits only until the other nodes have dropped their clean pages. That waits for nothing, so it needs no way out, and the test passes.
During a purge it still does not wait for its commit: the other nodes' next read recalls the write token.

## Before Linux 6.16

[On 6.1 both tests fail](testing-on-an-old-kernel.md#what-it-found). An audit asked whether that is a departure. **It is not: it can be mended, and stays a known issue.** All of this is from reading, and nothing was built or run.

**Is it promised?** The five promises name only `fsync` and `close`. POSIX describes `munmap` as removing a mapping, and has `msync` for saving. 79df4b7's manual says "usually", and lists the rest as a bug.
But 181 and 192 old loads of 199 are not that, on a kernel which that manual accepts. And [D16](../docs/promises.md#the-documents) names `munmap` with no exception.

**The call cannot be held.** These are its ways into FUSE, in several versions of `fs/fuse`:

| Step | Why it waits for no answer |
|---|---|
| `fuse_vma_close` waits for the pages' write-back | `fuse_writepage_locked` queues a copy of the page, and ends the write-back at once |
| Its `write_inode_now` sends a `SETATTR` if the inode is dirty | A store does not dirty it, since it has `S_NOCMTIME`. Only `FUSE_WRITEBACK_CACHE` lifts that, and then the kernel trusts its own size and times over ours |
| The last reference sends `RELEASE` | That is synchronous only for `fuseblk` and virtiofs. Even there a write-back under way has a reference of its own, and drops it in the background |

**The other node's load can be held.** It is old only because that node keeps a page while the owner has one that can be stored into. Both pages come by a `READ`, and the `close` comes by a `FLUSH`, and all three wait for a daemon.
So on such a kernel the cure is to make the [claim](one-owner-of-storable-pages.md) exclude readers too, while a mapping has outlived its descriptor (`has_closed_storer`):

1. Before it answers that `FLUSH`, and any later fill, the owner logs its claim as exclusive and has the other nodes drop their pages (`purge_others`) and their read tokens.
2. Another node's fill or `read` first makes the owner yield, as a change does now. A yield already waits until the kernel has no copy left.
3. The claim becomes an ordinary one at the `RELEASE`, which follows the last write-back.

**What it would cost,** on those kernels only. A storer and a reader take turns at some milliseconds each, and readers wait about 10 s for a dead owner. A read that waits for a yield is a new edge, of the kind that deadlocked
the first version of claims, so `crates/models/src/pages.rs` must have it first.
