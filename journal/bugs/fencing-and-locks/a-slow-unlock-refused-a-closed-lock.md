# A lock was refused after its `close`, if the unlock was slow

**How it showed.** `sharing`'s `a_lock_is_free_on_every_node_as_soon_as_its_last_close_returns` failed once on a saturated machine: `flock` gave `EWOULDBLOCK`. No node logged anything.

**Cause.** The kernel ends an `flock` only after `close` has returned, so a mount that is refused asks the holder's mount to finish such unlocks, and then looks again.
That answered after 300 ms whether it had finished or not, and the asker waited no longer either. An unlock is a commit, so one slow sync among the test's 300 turns was enough.
That this is what happened in the failed run is inferred. Holding the unlock back in the simulator gives the same refusal.

**Fix.** From level 9 the holder says whether it has finished (`FinishReleases`), and is asked again until it has, for at most 15 s. It has 1 s for each answer.

| Option | Why not |
|---|---|
| Ask again if the answer took long, with no new message | Over a slow link, every refusal would take 15 s |
| Wait for a holder that does not answer, until its lease ends | `LOCK_NB` would block for 10 s on a dead node's lock. So a holder that stalls for over 1 s can still cause a false refusal |

**Cost.** A dead node's lock is refused after 1 s, not 300 ms.

**Test.** `half_alive::a_lock_is_free_once_it_has_been_closed_though_its_unlock_takes_seconds`, in the simulator.
