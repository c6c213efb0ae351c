# C5: a long outage of the council freed open, unlinked files

**How it showed.** Three seats were off for eleven minutes. Afterwards a descriptor on a node that had stayed up gave `ESTALE`.

**Cause.** An unlinked file goes after ten minutes without a keep-alive. A mount that is cut off from the council sends nothing, but
the shard's leader went on counting.

**Fix.** The ten minutes begin again whenever the leader is itself cut off (`reap_orphans`).

**Test.** `an_open_unlinked_file_outlasts_a_long_outage_of_the_council`.

**Cost.** After an outage, unlinked files that no census frees keep their space for ten more minutes.
