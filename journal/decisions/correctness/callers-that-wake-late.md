# Callers that wake late

**Problem.** Three wrong answers had each been seen once, on an overloaded machine: inode number 0 from a `stat`, `ENOENT` from
a `link` of a file that had a name, and zeros from a read. We had no diagnosis for the first, had narrowed the second, and
believed the third fixed. They have one cause. Writing a reply only wakes its caller. The kernel acts on it when that thread
gets a CPU, and we had gone on as if it had acted already.

**Reproducing them** needed no overload, only a slow caller: a `SCHED_BATCH` thread that shares its CPU with a spinning one
(`coherence/sleepers.rs`). On a 32-core VM at load 40, the link and both zeros tests failed within seconds in each of three
runs. The blank inode, which needs no sleeper, showed in two of three runs of 15 s. After the fixes all four ran for 60 s.

**The tool** is the kernel's own locks. A caller holds its directory's or its file's lock until it has acted on the reply, so
whoever gets that lock afterwards knows that it has. For a directory we invalidate a name that cannot exist. For a file we remove an
extended attribute that cannot exist, through [the hidden directory](kernel-coherence.md).

## The blank inode

`fuse_iget` publishes a new inode and then stores its attributes, unless an invalidation has come in between. The inode then has
number 0, mode 0 and owner root until the next reply. A plain `stat` asks again, but `AT_STATX_DONT_SYNC` does not, and the
checker uses that. A recall that found no inode retried every millisecond, so it was aiming at the gap.

| Option | Why not |
|---|---|
| No lifetime for attributes in a reply that may build an inode | A second request for every first `stat`, and for each file of `ls -l`. |
| Wait 100 ms after such a reply | Recalls of files that were just listed would all take that long. |
| Refill the inode afterwards | Too late for whoever has looked. |
| **Pass the directory's lock first**, if the inode was just named and has not been used | |

## The link count

The kernel subtracts one from whatever count it has when the unlinker wakes. We had blamed another node's `link`, but one node is
enough: a `GETATTR` that is answered after the commit already shows the lower count. Now the kernel is told one too many from
before the reply until the directory's lock has been passed, and `GETATTR`, whose answer a program would see, waits (`cache/links.rs`).
An unlink of a last name, the usual case, does none of this.

## The zeros

The earlier fix, made by reading, was right as far as it went. The tests found five more ways, one after another.

1. A writer raises the kernel's size as it wakes, whatever has happened since. After another node's truncation we confirmed the
   smaller size, let a padded page in, and the writer then uncovered the padding. A smaller size now counts only once the writer has
   let go of the file. `chmod` and `link` store a size in the same way.
2. An append raises the size to the *kernel's* offset plus its length, which after a truncation is far beyond the end. Every padded
   page below that is now dropped before the reply, with new reads held at their attributes.
3. A reply that changes the size clears the rest of the last page *in place*, after waiting for that page's read. If the size has
   risen meanwhile, real data turns to zeros. So for a file with cached readers only our own thread changes the size, and it does not rise until
   that thread has returned.
4. Linux 6.18 drops the written pages after a direct write and before it raises the size. So the writer can be waiting for the very
   read that we hold for it. Our first fix waited a second and carried on, and the zeros came back; a trace of the daemon showed it. Now, if
   `/proc` shows the writer blocked, that read is answered, since the writer is about to drop its page.
5. But read-ahead brings several pages, of which the writer drops only its own. Such a read is failed instead, and the kernel asks for
   each page again.

## Two more ways to an old size

The checker then lost a record on seven machines: lock, seek to the end, write. One node could not reach the root's shard, so
the walk to the hidden directory failed, and we had only logged that and let the seek use the old size. That is now `EIO`, and the
directory is held open while any file is, so it needs no other shard. Reading that code again, we saw that we confirmed sizes only
for files that were open for reading, though any handle can seek.

## The old mode

The kernel checks permissions against its inode, not against the reply. A late reply from before a `chmod` could land first and make it
discard the fresh one, so that an `open` which began after the `chmod` got in. We found this by reading, while hunting what turned out to be
a mistake in a test. It then took two seconds to reproduce. After a change of mode or owner, `GETATTR` now waits until a thread of ours has
seen the new ones in the kernel (`cache/permissions.rs`).

## A rename that changes nothing

Renaming one name of a file onto another of its names changes nothing, so the shard granted nothing. The kernel, which had the two
under different ids, moved the first one's lifetime to the second, and no recall came for that. The checker saw it once, on Linux 7.3.
We first blamed that kernel, wrongly, and so learnt that three releases before it really cannot drop names; the mount now probes for that.

## What is left

`docs/semantics.md` has it. Each remaining case needs a thread to stop within a few instructions inside the kernel, or to stay off
its CPU for a second.
