# N6: a rename's second try gave `ESTALE`

**How it showed.** `the_council_leader_is_killed` (seed 4041017125) failed for one call in 175,152. A healthy node renamed a directory over another, and got `ESTALE`.
The fault played no part. During that call one node exchanged the two names, another removed the target, and a second thread of the first node looked at it.

**Cause.** The shard refuses a rename that would replace another directory than the kernel expects, and the kernel tries once more. That try is not guarded if its own lookup has given it
a spare id (`cache/retries.rs`). Here its lookup found nothing, which was not noted. So it was guarded against what the name had last been said to mean to *any* thread.
A `stat` confirms a name without the parent's lock, and its answer, which was older, came later. The second try then expected a directory that it did not have, and was refused too.

**Fix.** A second try goes ahead whenever its own thread last found nothing there that the kernel could wrongly kill: no entry, a file, or a spare id. It costs nothing.

**Tests.** The unit tests in `cache/retries.rs`, and `retries::fights_over_names_that_other_threads_keep_looking_at_give_no_stale_handle` in the `coherence` suite.
That one is a race, and a weak detector: with `BATON_RACE_SECONDS=200` on a busy machine, the code before this fix and N7's failed one run of two.
A C program with that workload got 4 `ESTALE` in 126,000 changes before this fix, and none in 255,000 with it alone. We traced two of the four, and both were as described.
