# CROWD-4: writing a file that the same nodes have open for reading costs the square (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Forty appends took 4.1 to 6.5 s, against 0.25 s with no reader, and 3.7 N² messages.

**Cause,** by reading. Beside a local reader a write demands the write token. Each holder asks all others whether it may buffer, and each commit refreshes them all (`fuse/src/ops/write.rs`, `client/src/forfeits.rs`).

**Fix to try.** Under a hold, commit without asking. For the refreshes, see [farm-4](farm-4-a-lock-passes-slowly-in-a-crowd.md).

**Test,** which is expected to fail: `crowds::each_appends_to_a_file_that_all_have_open_for_reading`, in the suite `calls`.
