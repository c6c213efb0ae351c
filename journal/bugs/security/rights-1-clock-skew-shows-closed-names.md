# RIGHTS-1: the feed names a closed directory's files if clocks differ (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** An owner deleted private files, and then opened their directory up. An outsider's `audit` named 24 of 50 with clocks 0.4 s apart, and 1 of 50 at 4 ms.

**Cause,** by reading. `Records::placement` compares the event's time with that of the `chmod`, and they come from different shards' clocks (`shard/src/state/feed.rs`).

**Fix to try.** Use the hybrid clock of [specs-3](../commands/specs-3-the-feed-after-a-clock-jump.md), or require every setting within the measured skew to allow the user.

**Test,** which is expected to fail: `feed::clocks::a_name_stays_hidden_though_its_shards_clock_was_ahead_of_the_closed_directorys`, in the simulator.
