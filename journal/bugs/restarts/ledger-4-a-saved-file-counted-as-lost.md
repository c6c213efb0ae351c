# ledger-4: after a crash, `fsync` failed for a file that had been saved

**How it showed.** Found by an outside tester of crashes (a model). A file was synced and closed in the second before a crash that the mount survived. Its next `fsync` gave `EIO`, however much later.

**Cause.** Every write raised the file's stake in the ledger, and only a timer lowered it.

**Fix.** The stake falls after the reply to any call that leaves the file with nothing unsaved, no loss and no fenced handle. Other files are still left to the timer, which looks at every handle.
It costs a few lookups in memory for each write, `fsync` and `close`.

**Test.** `fsyncs::nothing_is_owed_for_a_file_that_was_saved_just_before_a_crash`, in the suite `losses`.
