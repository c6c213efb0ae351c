# gateway-14: on a gateway's own mount, `copy_file_range` stops at an open file's old end

**Open.** Found by an outside tester (a model), in 0.4.0.

**Cause.** The kernel cuts the length to its own size without asking, and a recall takes nothing from a gateway's kernel. An open, a `stat` or a lock brings the size.

**What a fix needs.** The gateway would have to keep a token for each file that a local program has open, and have the keeper refresh it at each recall.

**Test.** `export`: `sharing::a_copy_from_an_open_file_has_what_the_farm_has_added`, which is expected to fail.
