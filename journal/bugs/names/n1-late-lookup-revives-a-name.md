# N1: a directory that another node had replaced was found under its name for 2 s more

**How it showed.** A niced thread on a busy core looks up `latest`. Another node runs `mv latest old; mv new latest`. After both have returned, every
program on the first node reads the old directory, in over half of the tries. Replaced files and symbolic links could do it too.

**Cause.** The kernel starts a lifetime when the caller wakes, and we took every caller to wake within 100 ms. A lookup that confirms a name holds no lock,
so a later one undid the name's expiry. The same guess let us forget a lifetime, or sit it out, before it had begun.

**Fix.** Every reply that gives a lifetime is *in hand* until its thread asks again, or `/proc` shows it ended, asleep, or twice running outside the file system
(`cache/landing.rs`). Until then its lifetimes count as about to begin. An eviction waits for the replies in hand, with the directory barred, so the other node's change
is not held up. Just before a window ends without renewal, whatever may have begun late is taken back.

Rejected: dropping the name, which detaches mounts although most recalls change nothing; and no lifetime for directories, which costs a request for each step of every path.

**Cost.** A starved thread holds up walks through that one directory on its own node until it runs. A recall may read `/proc` for each thread that has the name in hand.
A daemon that is not root caches no names, and callers outside its pid namespace get no lifetimes.

**A stopped daemon** cannot take a late lifetime back. But [no program starts a lifetime of attributes](../../decisions/design/attribute-lifetimes.md), so once the window is over every walk asks it for each directory's permissions before it uses a name there,
and waits. That holds whether or not the supervisor runs.

**A crash** left a form open, which another test met by chance, once in seven runs. The successor knew nothing of the replies in hand, so a listing that was stalled across the crash
brought an old name back for 2 s: every time, in `a_listing_that_is_stalled_through_a_crash_does_not_bring_an_old_name_back`. Now the ledger has the thread and the directory of each such reply,
and the successor closes that directory until a window after the thread has moved on. Rejected: holding the takeover, or the whole mount, which one stalled program could do for good.
The test still failed, since a listing that waits for a `userfaultfd` is asleep, and so counted as having moved on. It no longer does.

**A suspend** stops the kernel's clock and not ours, so for 2 s after a resume the kernel still used names whose lifetimes we took to be over. Before it gives a directory's permissions the daemon now compares
the two clocks, and after a suspend it holds those replies back for 2 s (`cache/suspend.rs`). This was found by reading. No test can suspend a machine: ours shows the daemon such clocks, and sees a walk wait.

A thread that is on a processor shows no stack, so it [must have used a millisecond there](n1-x8-timers-stood-for-proof.md). Acting on a reply takes microseconds.

**Tests.** `a_lookup_that_wakes_late_does_not_bring_a_replaced_directory_back`, in `coherence/evictions.rs`, and `coherence/latecomers.rs`.
