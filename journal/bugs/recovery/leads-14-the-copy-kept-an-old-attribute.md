# leads-14: the copy kept an attribute's old value

**Found by** a tester (a model), on 0.4.0.

**Seen.** An attribute grew beyond what ext4 takes, and the copy went on showing the earlier value.

**Cause.** A failed `setxattr` leaves the old value.

**Fix.** The attribute is then removed from the copy. The index has the true value, as before. It costs nothing.

**Test.** `an_attribute_whose_new_value_is_refused_does_not_keep_the_old_one`.
