# A shard leader answers reads without asking a quorum

**Problem.** The design has every uncached read wait for a read-index round, so a cold lookup costs two round trips, one
of them to four followers. It warns that the obvious shortcuts gave stale reads in a model.

**What we noticed.** A mount inside its window already trusts tokens from a leader that may have been deposed, because a
new leader changes nothing until the notice of its term has settled. A fresh answer from the old leader is no less
trustworthy than a cached one, with one exception. The old leader may have committed an entry that it has not applied.
If the new leader shows that entry to one mount while the old leader hides it from another, reads go backwards.

**Options.**

1. Read-index for every read, as designed.
2. A leader lease on the leader's own clock. It is a second clock argument, and it breaks on leadership transfer.
3. Skip the round only for things with no change in flight. Busy directories and manifests, which are never cached and so
   are asked about most, would be the ones that still pay.
4. The new leader answers *nothing*, not even reads, until its notice has settled. A mount believes an answer only if it is
   inside its window when the answer arrives and knows of no later term. Outside its window it asks for the quorum round.

**Choice.** 4. An uncached read is one round trip. It costs time only when a leader and a mount die together: reads on
that shard then wait for the dead mount's window, as changes had to anyway. But that is every death, since every node is
both, so we later [let it show what has not just changed](../failover/calm-reads-after-a-death.md).

**That wait is shorter than designed.** The design settles a notice one window after it *commits*, which comes after the
election. But the council knows when it last answered the dead mount, and any later answer would have carried the notice.
So the notice settles one window after that *last answer*, and the election overlaps the wait instead of preceding it.

The rule is checked exhaustively in `crates/models`.
