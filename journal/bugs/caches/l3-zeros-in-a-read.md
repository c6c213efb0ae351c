# L3: a read gave zeros that nobody wrote

**How it showed.** One node kept changing a file of 5,000 patches, and then truncated it. A `pread` on another
node returned about 1 MiB, much of it zeros. The file had never held a zero.

**Cause.** A read with over 4,096 extents fetches them in parts. After two changes of version `committed_runs`
stopped starting again, and joined parts of different versions under the first one's size. A part from after the
truncation has no extents, which is what a hole looks like.

**Fix.** The read always starts again if a later part's size is below the end of the read. Appends never cause
that, so a busy log is not slowed.

**Test.** `reads::a_read_that_meets_a_truncation_has_no_zeros`, in the simulator.

**Cost.** None that we know of.
