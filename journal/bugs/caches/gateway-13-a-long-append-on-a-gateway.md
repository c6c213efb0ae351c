# gateway-13: on a gateway's own mount, a long append is torn

**Open.** Found by an outside tester (a model), in 0.4.0.

**How it shows.** Appends of 3 MiB have the farm's records inside them. No byte is lost.

**Cause.** Each piece of 1 MiB is an append of its own.

**What a fix needs.** `long_appends` must first be parted from the usual mount's caches. A second copy would lack its safeguards for a killed caller and for a reload between two pieces.

**Test.** `export`: `sharing::a_long_append_is_whole`, which is expected to fail.
