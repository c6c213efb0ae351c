# herald-2: a trim showed hidden names, and gave paths that never existed

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** A directory was opened up or renamed, and then its shard's feed turned over. Older events below it, on other shards, were told with its present path and permissions.

**Cause.** `trim` deleted the `FormerPlace` row, and `placement` took no row to mean no change.

**Fix.** The trim leaves one small row for the directory, which marks its settings up to then as lost. Events of that time are told as a gap. The row goes when the directory's removal is trimmed, and is not counted in the feed's bound.

Comparing the directory's ctime with the time of the last trim needs no row. But each new name advances a ctime, so one busy shard would have cut short the record of all that is below its directories.

**Test.** `cluster`: `feed::an_event_whose_directorys_former_place_has_been_dropped_is_a_gap`.
