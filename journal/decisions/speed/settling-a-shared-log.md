# Settling a shared log

**Problem.** A `close` or `fsync` after an append had the leader refresh every watcher. Each that had the file open then asked for a `Stat`, and the leader counted them all again after each answer.
With 199 appenders that took 20 ms. And a manifest that nobody else had open still cost two round trips, to learn that its last appender had closed it.

**The plan was to refresh no mount that only appends. That is wrong.** The kernel takes an append's position from its own size, with no request, and no reply can correct it.
So such a mount would get a wrong position from an append that began after another node's `close`, which is [X12](../../bugs/caches/x12-position-after-a-lapse.md) with no outage.
Failing that append would fail nearly all of them, and holding the file's lock gives no sign that somebody is waiting for it. **The floor is one message for each mount that has the file open.**

| Change | What it saves by itself |
|---|---|
| A watcher that has never been asked is asked while the change commits | The `Settle` and its refresh: two round trips, when the others have closed the file. One that has it open pays one message, once. |
| The answer to an `fsync`'s `Read` says whether anybody is behind | The `fsync`'s `Settle`: one round trip. |
| `Refresh` carries the attributes, and a mount with no reader raises its size from them | Half of the leader's messages. A size that must fall still takes a `Stat`, since the attributes may be from before a write on that mount. |
| `settle` waits for the watchers one after another | With 400 it looks at about 1,200 watches, not 160,000. |
| A request for one byte that brings no token gets one byte | Up to 64 KiB of records in the answers to each appender's `open` and `fsync`. |

In the simulator a `close` beside 400 appenders is now two round trips and exactly 400 messages. It was not timed on real nodes. At [13 to 19 µs of the leader for each](a-leaders-cost.md) it would take 5 to 8 ms,
so **the target of 5 ms is probably just missed**. Closes that overlap share their refreshes.

On [the quiet machine](staying-awake-through-a-streak.md), these changes together took `append` from 2,164, 2,472 and 2,622 a second to 1,047, 3,085 and 3,273, the first while the host was starving us.
**That is a quarter more, where the target was 2.5 times.** The kernel holds the file's lock through an append, so eight mounts can make only eight for each commit's time, which is 2.4 ms under this load.
Buffering an append until its `close` would lift that limit, but its mount could then not say how long the file is.
