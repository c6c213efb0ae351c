# tokens-1: an expired session's write was applied between two reads of the lock's next holder

An outside tester (a model) found it in 0.4.0.

**How it showed.** A lock holder's write waited for a slow reader, and its daemon crashed. The lock passed on in 30 ms, while the file's leader was stalled for 0.15 s. The next holder read `old`, and then `NEW`.

**Cause.** There were two. The lock passed on before that leader had heard of the expiry. And the next holder's first read was served under a short lease, which ends with no message, so the leader never learnt that its reader knew of the expiry (I3).

**Fix.** [An expiry waits for the shards](../../decisions/correctness/an-expiry-waits-for-the-shards.md). A mount also uses a short lease only while it knows of no later expiry than the answer shows.
Voiding all leases at each expiry would do too, but the number reaches a mount by several ways, and this is one comparison where the lease is used.

**Cost.** One more query for each lease that is running at an expiry.

**Tests.** In the simulator, `short_leases::a_reader_that_hears_of_an_expiry_uses_no_lease_from_a_leader_that_had_not` and `endings::no_change_follows_the_handover_after_a_crash_report`. In the models, `handover`.
The outside case can no longer set its trap, and says that it cannot tell: it needs the lock to pass on while the leader is stalled. In 12 of 12 trials the lock came after the stall, and both reads agreed.
