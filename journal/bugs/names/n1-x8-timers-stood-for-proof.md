# N1+ and X8+: timers stood for proof that a caller had acted on its reply

**Found by** a reviewer of the design (a model), by reading.

**N1+.** A thread on a processor shows no stack. Two such looks, 1 ms apart by the clock, counted as its having moved on. A hypervisor can keep that processor for longer, and an old name then comes back.
Now the thread must have used 1 ms of processor time itself, or show a whole stack outside FUSE (`ttl/in_flight.rs`). To demand user time would bar a directory for as long as a thread stays in a long system call.
That time is counted at clock ticks, so such a wait can take a tick longer.

**X8+.** The kernel is told one link too many until an unlink's caller has subtracted one. That ended after 1 s, and a later `link` could get `ENOENT`.
Now it ends when the caller has moved on, or has let go of the directory's lock (`attributes/links.rs`). A `stat` of that file waits meanwhile.

**Their remainders.** The census of walkers that a lifetime has let in unseen took two looks too, and a failed look cleared its thread. It now demands the same proof (`census::still_in_step`).
An unlink waited only 1 s for the thread that raises the count. It now waits 15 s, and logs it if that is not enough.

**The limit itself.** After those 15 s the call succeeded, and the kernel subtracted from a count that lacked another node's link. It now gives `EIO`, which means "not confirmed", and both of its names are evicted first.
`fuse_unlink` and `fuse_rename_common` subtract only after a success.

| Option | Why not |
|---|---|
| Wait with no limit | The thread may be waiting for a read that waits for the caller's locks. |
| Succeed, and hold the lookup of each later `link` until the count is right | A `link` that is already waiting for the file's lock sends nothing more before `vfs_link` tests the count. |
| Raise the count before the change, and fail with nothing done | Another node can link the file at any moment, so every unlink would need that thread. |
| `EINTR`, for which the kernel drops the names by itself | Go repeats the call, and would get `ENOENT`. |

**Tests.** `coherence`: `sleepers::a_move_waits_for_a_walker_*`, `a_move_waits_for_a_stranger_*` and `an_unlink_of_a_file_that_keeps_a_name_*` failed before.
The last shows the wait, and the two `a_file_can_be_linked_after_*` show the `ENOENT`. Their first draft did not: with `fs.protected_hardlinks`, a `link` checks the file's permissions, which fetches the count. It skips that for a set-user-id file.
X8+'s first half has none: three drafts with a starved remover passed without the fix too.
