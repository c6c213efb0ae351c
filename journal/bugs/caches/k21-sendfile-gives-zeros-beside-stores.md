# K21: `sendfile` gives zeros for new records while its node stores into the last page

Found by the tester of the last fixes to K14. It is older than those.

**How it shows.** Two nodes append short records with `O_DSYNC`. On a third, one thread calls `fstat` and stores into the last record through a mapping, and another calls `sendfile`. In 6 files of 44 a result ended in zeros,
with no fault. With loads in place of the stores, none of 48 did. The file never holds a zero.

**Cause.** It has not been traced. A write-back [clears the last page in place](k2-pages-written-back-whole.md) beyond the kernel's size of that moment. Twins keep those zeros from being saved, but
if the size then rises before the page has been purged, nothing keeps them from a reader of that page.

**Test.** `mappings`: `tails::sendfile_gives_no_zeros_for_new_records_while_its_node_stores_into_the_last`.

**Fix.** With [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md) the size rises before a page is filled, so no page has bytes for a write-back to clear. The test passes, which bears the guess out. What is left of [K15](k15-stores-beyond-the-kernels-size.md) could show zeros too.
