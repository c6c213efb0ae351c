# record-5: a reload marked every open file as having lost writes

**Who found it.** A tester (a model), tracing the `EIO` from `fsync` that earlier audits had left unexplained.

**How it showed.** A program kept a file open through a reload. Later a job wrote and closed it, and the daemon crashed within a second. The file was whole, but its next `fsync` gave `EIO`, for 12 of 12 files.

**Cause.** The successor set each inherited file's count of losses to 1, and told the handles apart by what each had seen. A file with any loss keeps its mark in the ledger at `close`, until the next review. The crash took that mark for unsaved writes.

**Fix.** Only a handle that is owed a loss sets the count. Those are reopened first, so the others begin with it seen.

**Cost.** None.

**Test.** `fsyncs::a_crash_owes_nothing_for_a_closed_file_that_was_being_read_through_a_reload`, in the `losses` suite.
