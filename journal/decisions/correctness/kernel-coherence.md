# Keeping the kernel's caches right

**Problem.** A token is returned only when the kernel cannot serve the old value either (I4), and no lifetime may outlast the
window (I5). FUSE was not built for that: its notifications wait on locks that callers hold while they wait for us, and it
discards replies without saying so. Experiments before the design had reproduced eight races, and found no cure for one.
This is what we did about them, and what they had missed. Nothing here was chosen on speed.

## The late reply

A daemon stopped just before its `write` hands out a whole lifetime on waking. The known cure was a timer whose handler zeroes
the lifetimes in the reply's buffer, with one fixed lifetime. We count each lifetime from a deadline 50 ms ahead instead, so it
can be as long as the window allows. The handler only zeroes the reply's length field; the kernel refuses that message, and
we send it again without lifetimes (`kernel/guard.rs`).

## A recall against a local create

Dropping a name needs the directory's lock. A local create holds it while it waits for the shard, which may be waiting for
this recall. The plan was to wait out the lifetime, which is up to 1.85 s. Instead, after 50 ms we *bar* the directory: drop its
attributes, hold back its `GETATTR`, and return the token. No walk gets past that. Barring at once would be worse, because a
second create that is queued for the lock asks for those attributes while it holds it, and then the lifetime must be waited
out after all. That did still happen, until [such a call was let through](../../bugs/caches/m8-changes-wait-out-a-lifetime.md).

We also do not drop a *directory's* name, as planned, since that makes `getcwd` fail and detaches mounts, and a recall need not
mean that the name changes. We expire it, once the replies that could revive it [have landed](../../bugs/names/n1-late-lookup-revives-a-name.md).

## The size of an open file

The kernel discards a reply if anything else touched the inode while the request was out, and the read goes on with the old
size. A purge counts as touching it, so "purge, then tell" discards its own reply every time. Too small a size is a false end
of file. Too large a one returns the zeros that pad the last page.

| Option | Why not |
|---|---|
| Store the last byte with a notification | It only grows a file, and it needs that byte. |
| Bypass the page cache for all reads | Right, but every 4 KiB read is a request, and `lseek` and `mmap` still use the size. |
| Fail a short read that may have been overtaken | The kernel retries read-ahead, but we cannot tell it from a read that it will not retry. |
| Make the kernel fetch attributes, by `open_by_handle_at` | It needs root. |
| **The same through a hidden directory** | |

A thread of the daemon looks the file up under a second name, and reads back the size that the kernel then has
(`cache/door.rs`). A read that ends early is held until the kernel's size is no larger. That closes the shrinking file, for
which there had been no cure. It is needed only while a file that is open for reading changes size, and files that are being
written, or were recently recalled, bypass the page cache anyway.

## What we got wrong

Our own race tests found the first of these, pjdfstest the second, and the black-box checker the rest.

- A lock did not wait for a purge that was already running, so a mapping showed the version before the last.
- With `ATOMIC_O_TRUNC`, `O_RDONLY | O_TRUNC` emptied a running program and *then* failed with `ETXTBSY`: 4 runs in 150.
- We counted our own write or truncation towards the kernel's size when we answered it. The kernel applies it when the caller
  wakes. In between, one read in 27,000 ended early, and one in 150,000 returned zeros.
- We had reasoned that a rename of a name that another node has just changed is harmless, because the kernel's belief then has
  no lifetime left. But the kernel does more than cache. It marks the directory that it thinks was replaced as dead; it fails
  a lookup with `ESTALE` if it cannot move a directory that it has under an old name (about once a second under the checker); and
  it reports success, without asking, when both names of a rename gave the same inode, so that two nodes could both win. In those
  cases an inode now gets a fresh node id (`cache/nodes.rs`). We first left out files with several names, as too unlikely. The
  checker found that within twenty minutes.
- Having the shard refuse a victim that the kernel did not expect cured the dead directory, but the kernel retries only once,
  and two trials in 14 saw the second `ESTALE`. We then gave the retry its victim under a spare id and left it unguarded, and the
  dead directory came back in the next run: the daemon cannot always tell which call is a retry. Now every try is guarded, against
  what that very thread looked up, and the shard reserves the name for a moment so that the second try has no rival.
  That still failed in two trials of nine. A history showed why: the reservation belonged to the mount, so another thread's rename
  of the same two names, slipping in between the tries, used it up. It now belongs to one thread's call. A test with twelve
  threads fighting over two names failed within 15 s before, and passed 40 s after. Then it failed once more, under faults: a
  reservation lives in a leader's memory and has a time limit, so it is only a likelihood. We removed reservations and went back to
  the spare id, correcting what had been wrong with it. The guard is not dropped because a call *seems* to be a retry, but because
  that thread was in fact given a spare id, and the name has had no lifetime since (`cache/retries.rs`). It needs no message and
  holds up no rival. The reservations are in the commit "Tie a name's reservation to the call that lost the race, not to its mount".
- A rename moves the kernel's *cached* source, with its lifetime, even if another node has just replaced it. We had covered that
  by barring the target directory and evicting the name. But a `stat` that is already waiting for the directory's lock is past the
  bar, and gets the lock before the eviction does. The checker saw one such answer, and a test aimed at it sees one in a second.
  Holding the reply until the lifetime ends would cost up to 2 s with both directories locked. Instead the rename names what the
  kernel has cached, and the shard answers `ESTALE` if that is wrong, as the design's notes on FUSE had advised all along.
- A read on the writer's own mount once returned zeros while the file was truncated and written again. We did not reproduce it.
  By reading, the hidden directory could tell the kernel the larger size before the write's purge had dropped a padded page. The
  size now rises after the purge, and a file that was just truncated here is opened past the page cache.
- The kernel also counts links for itself. An unlink that raced another node's `link` took its count to zero, and a local
  `link` failed with `ENOENT`: once in about 45 trials. We now correct the count through the hidden directory before replying.
  That only narrows the race, since any other reply can land between ours and the kernel's subtraction.

Neither of those two fixes was enough. [Callers that wake late](callers-that-wake-late.md) has the rest.

## What is left

`docs/semantics.md` lists it: mappings, a frozen machine, two windows of a few instructions inside the kernel, and calls that
fail without effect after losing a race that the kernel will not retry.
