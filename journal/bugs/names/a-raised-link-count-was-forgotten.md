# A rename on a healthy node took effect, and gave `EIO` after 15 s

**How it showed.** `four_of_five_disks_are_lost_two_at_a_time` (seed 3752478777) failed for one call. The rename began before any fault. The code was the same in 0.4.0.

**Cause.** Before the kernel lowers a file's link count, the mount raises it by one, and looks until it sees at least 2 (`fuse-coherence/src/attributes/links.rs`).
It does so for every file that the kernel *may* have under the target's name. The mark for that was kept in the file's `Inode`, which exists only while the kernel has the file.
Here another node had moved the file away, and the kernel had forgotten it, so no mark was made. Another thread then found it under its new name, and held it. Each look now saw 1, until the limit.

**Fix.** The marks are a list of their own, which a `FORGET` does not touch. It holds one entry for each file of a removal that is under way.
Setting the mark again in the loop would also have ended the wait, but one removal could then have taken away another's mark.

**A wrong guess, perhaps.** [The audit](../../audits/the-outside-audit-of-0.4.1.md) saw the same message once on a starved node, and we put it down to starvation. It may have been this. The limit is still not scaled for a starved node.

**Test.** `sleepers::a_rename_succeeds_while_the_kernel_finds_again_a_file_that_has_left_the_targets_name`, in the `coherence` suite. Without the fix it fails with the trial's message. The trial's seed does not fix the order of threads, so it is not kept.

**Left.** By reading, `Caches::knock` counts itself in the `Inode` in the same way, so a knock that began before the entry was made can end another's count early. No case shows it.
