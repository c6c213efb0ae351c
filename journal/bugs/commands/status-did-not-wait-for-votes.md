# `status` called a new cluster degraded, and gave no reason

**How it showed.** `lapses::no_old_end_shows_after_an_unlink_of_a_second_name_has_outlasted_the_window` failed once, and its message was lost. We guessed at an old end shown to `sendfile`.
But the nodes had stopped 163 ms after the last one mounted, and no link had been cut. So it failed in its set-up, which begins with `baton status`.

**Cause.** A voter counts only once its node has reported that it is past its probation. `status` gave stores 3 s to vouch for their copies, but no time for the same word on votes.
If the copies came first it said "degraded" or "at risk" at once, and ended with status 3. The test wanted only the list of seats, and took that for a failure.

**Fix.** While every node that matters is in touch, `status` waits for both. That is a courtesy and no proof, so no test relies on it: the four that ask for the seats ignore the verdict,
and the one in `members` that needs a safe cluster waits for it.

| `dev up` of 8 nodes and 9 mounts, then `status`, on four cores | Not safe |
|---|---|
| Before, from a shell loop, with a busy disk or delayed syncs | 0 of 150 |
| Before, with no process started in between, beside a compiler and other tests | 10 of 114 |
| After, likewise | 0 of 92 |

The rest of the set-up failed in none of 225 runs. A test of five new clusters with one mount each passed six times without the fix, so it was dropped.

**Test.** `status::tests`, beside the code.
