# A crash revived a fenced descriptor

**Found by** a developer (a model), from an outside tester's [lead](../../audits/leads-about-locks-and-security.md).

**How it showed.** A read-only descriptor gave `EIO` because another program's lock on its file had been lost. Once that program had ended, a crash of the daemon made it work again. The manual says that it fails for good.

**Cause.** The ledger recorded fences by file, and after a crash those failed only writers.

**Fix.** The handle's own entry now says so, from the next round of upkeep (`mark_fenced_handles` in `fuse/src/ops/fence.rs`).

**Cost.** One more pass over the open handles in each round.

**Test.** `fencing`: `holders::a_descriptor_that_has_failed_with_anothers_lock_does_not_recover_in_a_crash` failed before.

## The second before the upkeep

Another outside tester (a model) crashed the daemon just after a writer had been given `EIO`. The writer had saved everything and held no lock, so the crash spared it, and it overwrote what another node had saved meanwhile. 0.3.1 does the same.
The ledger's rule is that an entry comes before the reply that makes it true, and waiting for the upkeep broke it. The client now tells the mount as the session ends (`Kernel::fenced`), and a handle that is fenced while it is being opened is entered as such.

| Option | Verdict |
|---|---|
| Enter a handle when it first gives `EIO` | A program's other descriptors would still recover, after it had learnt of the loss. |
| One entry, "handles up to N are fenced" | Readers of files with no lock are spared, so the supervisor would have to repeat the client's rule. |
| Enter them all as the session ends | Chosen. It is one write to shared memory for each handle, beside a pass over them that was made already. |

**Test.** `fencing`: `holders::a_writer_that_has_just_failed_does_not_recover_in_a_crash`.
