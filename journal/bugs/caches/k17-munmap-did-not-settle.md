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
The test is `refreshes::stores_show_elsewhere_after_munmap_while_a_third_node_writes_the_file`.

**The second fix** came with [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md). The write-back now waits only until the other nodes have dropped their clean pages. That waits for nothing, so it needs no way out, and the test passes.
During a purge it still does not wait for its commit: the other nodes' next read recalls the write token.

## Before Linux 6.16

[On 6.1 both tests fail](../../decisions/testing/testing-on-an-old-kernel.md#what-it-found). An audit asked whether that is a departure. **It is not, and it has been mended.**

**Is it promised?** The five promises name only `fsync` and `close`. POSIX describes `munmap` as removing a mapping, and has `msync` for saving. 79df4b7's manual says "usually", and lists the rest as a bug.
But 181 and 192 old loads of 199 are not that, on a kernel which that manual accepts. And [D16](../../../docs/promises.md#the-documents) names `munmap` with no exception.

**The call cannot be held.** These are its ways into FUSE, in several versions of `fs/fuse`:

| Step | Why it waits for no answer |
|---|---|
| `fuse_vma_close` waits for the pages' write-back | `fuse_writepage_locked` queues a copy of the page, and ends the write-back at once |
| Its `write_inode_now` sends a `SETATTR` if the inode is dirty | A store does not dirty it, since it has `S_NOCMTIME`. Only `FUSE_WRITEBACK_CACHE` lifts that, and then the kernel trusts its own size and times over ours |
| The last reference sends `RELEASE` | That is synchronous only for `fuseblk` and virtiofs. Even there a write-back under way has a reference of its own, and drops it in the background |

**The other node's load can be held.** It is old only because that node keeps a page while the owner has one that can be stored into. Both pages come by a `READ`, and the `close` comes by a `FLUSH`, and all three wait for a daemon.
So on such a kernel the [claim](../../decisions/correctness/one-owner-of-storable-pages.md) excludes readers too, once a mapping has outlived a descriptor (`client/src/exclusion.rs`):

1. That `FLUSH` is answered after a yield, which ends the ordinary claim.
2. The next claim takes the write token first, and keeps it. No page is filled until the other nodes have dropped theirs.
3. Another node's `open`, fill or `read` recalls the token, as it always did. The token goes back at the end of a yield, which waits until the kernel has no copy left.
4. That ends with the release of the last handle that can store, which follows its last write-back.

| Option | Outcome |
|---|---|
| Log the claim as exclusive, and have the leader make its owner yield before a read | Our first plan. It needs a new record, and a new stall for reads. The write token is both already. Not built |
| **Keep the write token** | No message or format changes, and older nodes take part as they are |
| Do so after every `close` of a descriptor that can store | Before 6.6 every such descriptor reads through claimed pages, so each `close` would empty the cache, and an `exec` would make a database exclusive. An eBPF program now reads whether the file has a shared mapping. Without it, as on a trial node, we assume one |

**What it costs,** on those kernels only, and not timed. Each such `close` makes one more local request. A storer and a reader take turns, at a few commits each, and readers wait about 10 s for a dead owner.

**The model** has 5.7 million states with one such mount and 5.4 with two. It needs three more rules:

| Without this rule | What happens |
|---|---|
| A fill first has the other mount drop its pages | K17 |
| A truncation shares the token that its own mount keeps for pages | It waits for the token to go back, that for the yield, and that for a page which the truncation holds back |
| A truncation that waits for other nodes gives way | Their size cannot rise past a knock, which waits for a read, that for the token, and so on as above |

**What is left.** The last rule is an error: the truncation gives `EIO` once the yield has stood for 6 s, although it has been committed. Only the model has shown it. `circles::a_closed_file_with_dirty_pages_*` aims at it, and has not met it.
To yield before the commit cannot work: `fuse_do_setattr` calls `fuse_set_nowrite` before it sends the request, and `fuse_launder_folio` drops no dirty page until that has been written back.
To let the token go instead would bring the old load back. To refuse every such truncation before its commit would fail calls that are in no circle, since the kernel repeats one only once, and only by name.
To answer with success, and leave the other node's refresh to a later `fsync` or `close`, was not built either. A truncation by name has no later call, and a synchronous one promises not to need it. So the other node's mapping could raise `SIGBUS`, or its `sendfile` end early, after the call had returned. That trades an error for a wrong answer.

Two cases are from reading, and are not held:

- Before 6.6 a `write` of a whole page puts that page within reach of mappings before any request. A store that another thread makes into it while the `write` runs shows elsewhere with that write, and not sooner.
- If one of the node's own changes to the file gives `EIO`, the token goes back at once, and the yield follows. A newer kernel's `munmap` also stops waiting when the shard does not answer.

**A crash forgot the `close`,** on every kernel, so the next daemon answered write-backs at once. It now assumes one for each handle that can store.

**Tests.** The two above, `refreshes::stores_on_both_sides_of_a_close_*` and `refreshes::stores_show_once_munmap_has_returned_though_*`, under `scripts/test-old-kernel`.
All four fail on 6.1 with 0.2.0's daemon, and pass on 6.1 and 6.12. So that races on several cores could show, `circles` also ran once on a new kernel, with a build that made claims exclusive there, and passed.
