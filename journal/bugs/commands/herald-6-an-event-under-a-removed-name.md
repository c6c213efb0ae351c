# herald-6: a change through a link is told under a name just removed

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** After `mv tmp/f pub/f; ln pub/f old; rm pub/f`, a write to `old` within a second is told as one to `pub/f`, which may be another file by then. The file and its directory must be on different shards.

**Cause.** `name_hops` allows a second for the skew between the two leaders' clocks, and the inode keeps its `place` when that name is unlinked.

**Fix.** From level 9, unlinking that name sets the top bit of the cookie in the inode's `place`, and linking it again clears that. No cookie has the bit, so the record's format stays, and whatever looks the place up
finds no name there, as before. The event is noted as `Within`. The order is now that of the inode's own log, so the allowance for skew has gone.

Clearing `place` would have been simpler, but the event's directory and a snapshot's `last_named_in` come from it.

**Test.** *sim* `cluster`: `feed::a_change_through_a_link_is_not_told_under_a_name_that_has_just_gone`.
