# steward-6: a restored sticky directory shut its group out

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** A directory of mode 3770 with an access control list came back with `group::---`, and the restore exited with 0.

**Cause.** `rsync` 3.5 does that in one pass, between local file systems too. A second pass mends it, which is why the mirror was right.

**Fix.** Both of the runbook's restores pass over each directory twice.

**Test.** `a_restore_opens_no_private_directory_and_shuts_no_group_out`. The second pass of the steps for lost names has no test of its own.
