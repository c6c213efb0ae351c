# farm-4: a lock passes among 400 nodes 17 times a second (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each holder read, wrote, synced and closed one file. On [400 nodes](../../measurements/0.4.0-at-400-nodes.md) the median wait was 20 s.

**Cause.** By a trace: a hand-over takes seven round trips in a row. Four are the `fsync`'s, which waits while every waiter is refreshed and sends a `Stat`.

**Fix to try.** Start the refreshes as the write commits, and let each use the attributes that it carries. Stop refreshing a mount that has no page of the file.

**Test,** which is expected to fail: `crowds::each_raises_a_counter_under_flock`, in the suite `calls`.
