# SURGE-1: one unlock with thousands of waiters stopped every shard

**Found by** a tester (a model), on release 0.4.0.

**How it showed.** One program locked a whole file, and 6,000 threads waited for ranges in it, two for each. After the unlock all of them got `EIO`, and other shards waited 15 s. With 14,000 the tree stopped for minutes.

**Cause.** After each grant, apply searched from the head of the queue again, and compared each waiter with every held lock. That is cubic, on every replica, on the thread that all of a node's shards share.
The leader also decoded the file's whole record twice for each answer.

**Fix.** Serving is one sweep (`shard/src/state/locks/queue.rs`). It finds conflicts through indexes that are built for the entry, notes what holds each waiter up, and goes back to one only when that has gone.
It grants the same locks in the same order, so no level was needed. All the answers that follow from an entry share one decoding.

The same mistake was in four more places: removing an expired node's waiters, choosing those for the backlog, stepping over the backlog's waiters that had been taken, and each waiter's poll.
Waiters that pass the queue now log that once each, and take turns with the file's other requests.

| Option | Why not |
|---|---|
| Begin the sweep again after each downgrade | A chain of downgrades is then quadratic. |
| Keep locks as rows, ordered by range | It would make each request cheap too. But it is a new format, and entries of level 9 would still need this. |
| Bound the grants of one entry | Passing a lock early relies on the unlock's own entry serving its heir. |

**Tests.** `baton-shard`'s `state::tests::serving::`. Four count comparisons and decodings at the limit of 16,384, and allow 100 for each lock. The old code took from 250 to 24,568, or did not end.
Another hashes all that 120,000 random entries write, at levels 7 and 9, against the old code's digests.

**Cost, and what is left.** Each request still reads, indexes and writes the file's whole record, so its cost grows with the locks on that file. So the larger the record, the fewer of its requests are under way at once: one, at the limit.
One owner that both holds and awaits thousands of overlapping ranges makes a sweep quadratic.
