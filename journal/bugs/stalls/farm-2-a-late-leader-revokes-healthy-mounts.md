# farm-2: a late leader blames the mounts, and they all lose their caches (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** On [400 nodes](../../measurements/0.4.0-at-400-nodes.md), a swamped leader had nearly all sessions revoked, over a dozen times in 40 s. On one machine, pauses of 0.7 s revoked 18 to 40 of 40 healthy mounts.

**Cause.** By a trace: a question's 600 ms start when it is queued, and it is written only when its connection's task next runs (`rpc/src/endpoint.rs`).

**Fix to try.** Time a question from when it has been written, and ask once more before revoking.

**Test.** None yet.
