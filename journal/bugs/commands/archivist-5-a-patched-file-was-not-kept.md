# archivist-5: a file that was patched in place was not kept while data was lost

**Found by** an outside tester of the mirror (a model).

**How it showed.** While `status` said lost, 1 MiB of a file of 70 was overwritten. The pass kept nothing.

**Cause.** Whether to patch was decided when the file was staged, and most reasons to keep are known only at the commit.

**Fix.** A commit that keeps first makes whole files of the staged patches. One that has no room fails, and the copy has its old version. Asking for the status earlier too would have missed a loss during the pass.

**Test.** `a_reason_to_keep_that_comes_with_the_commit_keeps_what_would_be_patched`.
