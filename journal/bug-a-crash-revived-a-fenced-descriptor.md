# A crash revived a fenced descriptor

**Found by** a developer (a model), from an outside tester's [lead](leads-about-locks-and-security.md).

**How it showed.** A read-only descriptor gave `EIO` because another program's lock on its file had been lost. Once that program had ended, a crash of the daemon made it work again. The manual says that it fails for good.

**Cause.** The ledger recorded fences by file, and after a crash those failed only writers.

**Fix.** The handle's own entry now says so, from the next round of upkeep (`mark_fenced_handles` in `fuse/src/ops/fence.rs`).

**Cost.** One more pass over the open handles in each round.

**Test.** `fencing`: `holders::a_descriptor_that_has_failed_with_anothers_lock_does_not_recover_in_a_crash` failed before.
