# K16: a pause or cut killed an appender that had a limit on file size

**Fixed** by [a gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md), with which no size is false. `lapses::an_append_during_a_lapse_does_not_exceed_a_limit_on_file_size`, in `mappings`, failed before.
The file's lock is now held after all, but only for the sake of the descriptor's position. What follows was written while the bug was open.

**How it shows.** A program with `RLIMIT_FSIZE` (`ulimit -f`) appends to a small file that is also open for reading on its node, over 2 s into a pause or cut. It gets `SIGXFSZ`, or
`EFBIG` if it ignores that. Nothing is written. By Linux's source, a 32-bit program's descriptor without `O_LARGEFILE` gets `EFBIG` too. Found by a tester of the mount.

**Cause.** The supervisor [inflates the kernel's size](k3-old-size-and-pages.md) of such a file to beyond 2^62, so that `sendfile` cannot report an old end. For an append,
`generic_write_checks_count` takes the position from that size, and `generic_write_check_limits` sends the signal. Both run before any request, so the daemon has nothing to restart.

**No choice of size helps.** `filemap_splice_read` returns 0, and asks nothing, at any offset from `i_size` on. An append is refused if the same `i_size` has reached the limit. So a size that spares an appender gives a
false end to a reader beyond that limit, once another node has written there. And the size is set before anybody knows who will append, or with what limit. An append at a small inflated size
could not be told from an ordinary write either. Not to inflate files that have an appender brings back K3's silent wrong answer, which is worse than a signal.

**Tried: holding the file's lock.** An append takes `i_rwsem` before it reads the size. So a prototype outside the daemon held that lock, with a call that waits for the daemon: a seek to the end, or
`removexattr` through an `O_PATH` descriptor. It began just before the append, and both kinds did the same:

| Fault | With no holder | With one |
|---|---|---|
| A pause of 4 s | killed | waits, and succeeds |
| A cut of 4 s | killed | waits, and succeeds |
| A cut of 23 s | killed | killed when the holder's call gives `EIO` |

So short faults could be covered, but that has not been built. It does not end the bug, and it is a large change with risks of its own:

- When the holder's call ends in a long cut, the size must stay inflated. Never to answer that call would leave appends, and whatever else needs the lock, in a wait that no signal ends.
- The lock must be had before the size is inflated. If another call has it, the inflation cannot wait, and appends may already be queued ahead of the holder.
- It takes a waiting thread for each file, and a way into the mount that needs no daemon. The supervisor cannot be the holder: it has the connection's last descriptor, and a thread that waits for its
  own mount [cannot exit](../fencing-and-locks/f7-files-land-beneath-the-mount.md).
