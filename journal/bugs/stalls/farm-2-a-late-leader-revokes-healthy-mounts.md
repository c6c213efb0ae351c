# farm-2: a late leader blamed the mounts, and they all lost their caches

**Who found it.** A tester (a model), on 0.4.0.

**How it showed.** On [400 nodes](../../measurements/0.4.0-at-400-nodes.md), a swamped leader had nearly all sessions revoked, over a dozen times in 40 s. On one machine, pauses of 0.7 s revoked 18 to 40 of 40 healthy mounts.

**Cause.** A question's 600 ms began when it was queued, and it is written only when its connection's task next runs. So one long turn that began a round of questions revoked everybody in it.
After 320 ms each question was also repeated through a relay, which doubled the late leader's work.

**Fix** (`shard/src/leader/revocations.rs`).

- Silence is timed by a clock that stands still while the leader's thread is stalled (`Rpc::listen_for`). The repeat through a relay uses the same clock.
- A mount has at most 64 refreshes and purges to answer at once. The rest wait at the leader, untimed. Recalls go in batches, and wait for none of them.
- If eight mounts are late together, each gets 2 s, unless the council finds its node silent or its connection is refused.
- The 3 s for which a mount may work on a recall leave the leader's stalls out too.

| Option | Verdict |
|---|---|
| Start the time when the socket has taken the question | Not built. It needs word back from the connection, and does nothing for a stall between the answer's arrival and its reading. |
| Ask once more before revoking | Not built. A dead mount would be revoked 0.6 s later, and the answer to the first question be thrown away. |
| One limit on all of a leader's questions | Not built. A dead mount with thousands of open files would hold every place. |
| Wait only if a quarter of all mounts are late, as the council does | Not built. A round often asks only a few dozen of 1,000. |

Two costs that grew with the crowd went with it. Each answer to a recall woke every waiting request, and each revocation every question that was out. Both now wake only those that wait for that mount.
Revocations that settle together share one pass over the watches.

**Cost.** A mount that dies alone is revoked as soon as before. When eight or more fall silent together, their revocations begin up to 1.4 s later. Those of dead mounts cannot settle sooner than 2.1 s after the death in any case.

**Tests.** `revocations.rs` in the simulator's `cluster` suite. Three of its four fail without the fix, and the fourth bounds the time to a revocation. The tester's case with 40 real mounts has not been run again.
