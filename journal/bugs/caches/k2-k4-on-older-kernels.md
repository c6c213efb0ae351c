# K2 and K4 on the kernels that studios run

**Problem.** Two losses were left only on older kernels, and most studios run one: Rocky Linux 9 has 5.14 with backports, and Debian 12 has 6.1. Neither had a test that could run.
[Under emulation](../../decisions/testing/testing-on-an-old-kernel.md) both showed at the first try on Debian's 6.1.

## K4: one witness for every kernel

[The witness](k4-a-witness-of-lost-pages.md) needed Linux 6.12 for two reasons. Its rule, that an orphan which becomes dirty is a lost write, needs neither.

| It used | Now |
|---|---|
| FUSE's tracepoints, to find a request | A program that is run on demand follows the daemon's own descriptor to the kernel's hash table of unanswered requests. Two tracepoints and a map have gone, on every kernel. |
| The count of a page's pins. Disks pin from Linux 6.5 on, and FUSE from 6.10 | Where BTF lacks `BIO_PAGE_PINNED` or `fuse_args.is_pinned`, each plain reference counts as a pin too. |

Plain references have other holders. Counting one too many costs a wait or a needless `EIO`, and hides nothing. Three kinds are left out:

- the one that an LRU batch has on a page that is on no list yet;
- those of the other batches, which a call that waits drains by a `move_pages` of no pages;
- all of them, if no open descriptor of the file has been mapped for storing (`fuse_inode.write_files`). So `sendfile` to a slow socket costs nothing.

| Option | Why it lost |
|---|---|
| No BPF: `fadvise(DONTNEED)`, and then `mincore` shows what is still held | It cannot come before the purges that the kernel makes unasked, and a page that is merely mapped stays too. Not built. |
| Count no plain reference, and go by the dirty flag alone | A disk leaves the dirtying of an orphan to a worker, so an `msync` just after the read would succeed. Not built. |
| kprobes on `fuse_request_end` and its like | Their names and arguments change, and some are inlined. Not built. |
| Keep [the guess](k4-read-into-a-mapping.md) where `bpf` is denied | It saw only our own reads, and cut others short. Such a node now refuses to mount, unless `baton dev` has started it. About 350 lines have gone. |

A failure to attach the programs used to switch the witness off. Now it fails the fault that needed them.

Rocky Linux 9's configuration has `DEBUG_INFO_BTF`, `DEBUG_INFO_BTF_MODULES` and `BPF_EVENTS`. That was read, and the kernel was not run: the registry does not have it.

**Left.** Before Linux 6.10, if a pipe or socket holds a purged page of a file that is mapped for storing, `fsync` waits for it, and gives a needless `EIO` after 5 s.
A trial node with no witness, as when it is not root, no longer refuses its own reads into a purged page.

## K2: a write that fills a page claims the file

Before Linux 6.6 a descriptor that can be mapped must write through the page cache. `fuse_fill_write_pages` marks a whole page as read and unlocks it before it sends the request. So the page had no
claim, and another node's write left it old: `AAAAZZZZ` stored and `bbbbbbbb` written gave `bbbbZZZZ`. `fuse/src/ops/cached_writes.rs` has the three rules that mend it.

| Option | Why, or why not |
|---|---|
| Purge the pages before the answer, and claim nothing | A store during the call can still be mixed, and each write costs a purge. Not built. |
| Ignore the stores that are written back during the call | A program may have seen the write in its mapping, and answered it. Not built. |
| **Claim before the write is placed** | One more commit for a file that is open for reading and writing, as its first read costs on those kernels anyway. |

Reading the kernel showed two more faults of this kind, and neither was seen to happen. A page that was dropped and read again during the write kept the old bytes, under a twin with the new ones, so its next write-back would have undone the write.
And a yield could wait for the page that a partial write keeps locked. The witness lists the request's own pages, so both are known exactly, and the usual write purges nothing.

Write-backs of such files used to name no claim. Now they all do.

**Tests.** `mappings`: `written`. `calls`: `pins`.
