# vault-10: a pass over large files that was cut short started again from nothing

**Found by** a tester (a model), on 0.4.0.

**Seen.** Twelve files of 64 MiB were stopped at 576 MiB, and the next pass sent all 768. So a link that drops daily might never finish.

**Cause.** Up to 1,024 files took turns at the link, so none was finished until nearly all were (`mirror/src/send.rs`).

**Fix.** Files that take several puts are begun only up to 192 MiB at a time, and none counts for more than a quarter of that. In the tester's case the next pass now sent 256 MiB.

Four files, with 16 puts each, can still have the 64 MiB under way that hide a long round trip. One file at a time could not. A fixed count of four would have left files of 2 MiB with 8 MiB under way.

**Test.** `mishaps::a_pass_over_large_files_that_is_cut_short_does_not_start_again`, in the suite `runbook`, which was an expected failure.

**Cost.** A long link can idle for a part of the two round trips with which each large file begins and ends. That was not timed.

## What is left

No part of an unfinished file is kept. So one that the link never stays up for, with a quarter of its rate, never arrives.
