# N1+ and X8+: timers stood for proof that a caller had acted on its reply

**Found by** a reviewer of the design (a model), by reading.

**N1+.** A thread on a processor shows no stack. Two such looks, 1 ms apart by the clock, counted as its having moved on. A hypervisor can keep that processor for longer, and an old name then comes back.
Now the thread must have used 1 ms of processor time itself, or show a whole stack outside FUSE (`ttl/in_flight.rs`). To demand user time would bar a directory for as long as a thread stays in a long system call.
That time is counted at clock ticks, so such a wait can take a tick longer.

**X8+.** The kernel is told one link too many until an unlink's caller has subtracted one. That ended after 1 s, and a later `link` could get `ENOENT`.
Now it ends when the caller has moved on, or has let go of the directory's lock (`attributes/links.rs`). A `stat` of that file waits meanwhile.

**Their remainders.** The census of walkers that a lifetime has let in unseen took two looks too, and a failed look cleared its thread. It now demands the same proof (`census::still_in_step`).
An unlink waited only 1 s for the thread that raises the count. It now waits 15 s, and logs it if that is not enough.

**What is left.** That limit. The change stands by then, so the call cannot fail, and the thread may be waiting for a read that waits for the caller's locks.

**Tests.** `coherence`: `sleepers::a_move_waits_for_a_walker_*`, `a_move_waits_for_a_stranger_*` and `an_unlink_of_a_file_that_keeps_a_name_*` failed before.
The last shows the wait, and not the `ENOENT`. X8+'s first half has none: three drafts with a starved remover passed without the fix too.
