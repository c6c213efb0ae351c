# K20: an `fchmod` that raced a file's first page fault overwrote another node's record with zeros

Found by the tester of [K15](k15-stores-beyond-the-kernels-size.md)'s fix. It was older than that.

**How it showed.** One node appended with `O_DSYNC`. Another had the file mapped, called `fchmod` in one thread, and made its first store, into the first byte, in a second. In 38 files of 600 a saved record became zeros, with no fault and no error.

**Cause.** Until a file had pages, any reply could change the kernel's size. The caller of a `SETATTR` that raises it clears the page from the old size on, once it has woken. A first fault could fill that page in between. Its
[twin](k2-pages-written-back-whole.md) was not cropped, so the zeros passed for stores. That is from reading the code: touching the mapping beforehand avoided the loss.

**Fix.** While a file is open for reading, the kernel gets its size by a knock before a `SETATTR` is answered, as it did already once there were pages. Then 0 files of 600 were harmed. The same race with `link`, `O_CREAT` or a lookup
in place of `fchmod` harmed none of 600 each, before or after.

**Cost.** One more exchange with the kernel for a `chmod`, `chown` or `utimes` of an open file whose size has changed elsewhere.

**Test.** `mappings`: `tails::a_change_of_mode_that_races_the_first_fault_zeroes_no_record`.
