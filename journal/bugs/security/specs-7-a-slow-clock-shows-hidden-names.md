# specs-7: a `chmod` while a clock is behind shows hidden names in the feed (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Directories of mode 700 were opened up while their leader's clock was an hour behind. A user's `audit` then named files that had existed only while they were closed, in up to 10 of 30.

**Cause,** by reading. The former permissions end at the leader's wall time, so earlier events of the same log are judged by the new ones (`shard/src/state/feed.rs`).

**Fix to try.** Never date a row before the shard's last event. Other shards' events need the clock of [specs-3](../commands/specs-3-the-feed-after-a-clock-jump.md).

**Test,** which is expected to fail: `feed::clocks::a_name_stays_hidden_though_a_clock_was_behind_as_its_directory_was_opened`, in the simulator.
