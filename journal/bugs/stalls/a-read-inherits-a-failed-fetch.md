# A read gave `EIO` for an outage that was over before it began

**How it showed.** In an absence seed, a file could not be read although `fsck` had just found the cluster clean.

**Cause.** Readers of the same blocks share one fetch, and its failure. A fetch gives up after 15 s, on a last round of requests that can be 4 s old. A read that joined it in that time was never tried.

**Fix.** A read that shared a failed fetch makes its own, for what is left of its own 15 s (`chunks/src/lib.rs`).

**Test.** `reads::a_read_does_not_fail_for_an_outage_that_ended_before_it_began`, in the store's `data_path` suite.

**Cost.** Such a read takes longer to give `EIO` when the outage goes on.
