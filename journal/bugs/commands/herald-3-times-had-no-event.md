# herald-3: times that were set after a buffered write had no event

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** Root backdated a file that Bob had just written. The audit had only Bob's `create` and `write`.

**Cause.** The times went in the commit of the writes, whoever set them, and the shard noted only a write.

**Fix.** The shard notes `attributes` for such times. A commit names one user, so another user's times are a change of their own.

**Test.** `guards`: `feed::times_that_follow_a_buffered_write_and_a_default_list_are_told`.
