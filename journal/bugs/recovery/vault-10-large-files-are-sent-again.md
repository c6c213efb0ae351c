# vault-10: a pass over large files that is cut short starts again from nothing (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Twelve files of 64 MiB were stopped at 576 MiB, and the next pass sent all 768. So a link that drops daily may never finish.

**Cause,** by reading. Up to 1,024 files take turns at the link, so none is finished until nearly all are (`mirror/src/send.rs`).

**Fix to try.** Send only a few large files at once. One file that outlasts the link would also need its part kept.

**Test,** which is expected to fail: `mishaps::a_pass_over_large_files_that_is_cut_short_does_not_start_again`, in the suite `runbook`.
