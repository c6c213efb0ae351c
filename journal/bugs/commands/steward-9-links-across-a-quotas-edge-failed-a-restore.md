# steward-9: hard links across a quota's edge failed the restore of lost files

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** A damaged file had names under several quotas, from before they were set. The script exited with 23, and each run mended only one side.

**Cause.** `rsync -H` links the later names to the first, and a link across a quota's edge gives `EXDEV`.

**Fix.** What is still damaged or missing after the first pass is copied again without `-H`.

**Test.** `a_ruined_file_is_restored_on_both_sides_of_a_quotas_edge`, which fails without the fix.
