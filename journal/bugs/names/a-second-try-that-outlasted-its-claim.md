# A rename's second try gave `ESTALE` once it had outlasted its claim

**How it showed.** In [an audit](../../audits/an-audit-of-eight-features.md#a-rename-gave-estale), a move of a directory took 23 s, on a node that was paused for 15 of them, and then gave `ESTALE`.

**Cause.** A rename that has been sent back claims the turn to move directories, and its thread is watched, since a second try can end in the kernel unheard. The watch ended after three looks that did not find the thread in a rename, or after 20 s.
Either way the call was taken to be over. So a second try that arrived later passed for a first, and was sent back if another mount was moving a directory just then. The kernel has no third try.

**Fix.** After 20 s only the claim's notice is withdrawn, so that other mounts go on. The watch lasts until the rename arrives or its thread has left it.

Rejected: ending the watch, and leaving the call marked as a second try. If it then ended in the kernel, the thread's next rename of those names would skip its turn.

**Cost.** A look at the thread every 20 ms, for as long as it is stuck.

**Test.** `jams::a_renames_second_try_goes_ahead_though_it_has_outlasted_its_claim`, in the `coherence` suite, keeps the second try waiting for the kernel's lock on moves. It gave `ESTALE` before.
