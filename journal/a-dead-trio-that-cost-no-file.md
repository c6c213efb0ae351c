# A dead trio that cost no file

**Found by** CI, once: `when_a_trio_dies_for_good_only_its_files_fail_and_fsck_lists_them` ended at
`baton fsck --lost > listed && exit 1`. All 200 files read back right, and fsck listed none.

**Likely cause, not reproduced.** The test's first try killed nodes 0, 1 and 17, and restarted them
just after the council had begun to rearrange trios. Within about two seconds it killed 4, 10 and 12.
Former members of that trio may still have had its chunks, so that nothing was lost.

**Fix,** in the test: each try first writes its file anew, so that only the present members have its
chunks. The assertions are the same.
