# specs-3: after a clock has been ahead, the feed gives old paths and watchers miss events (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A directory was renamed while one node's clock was a day ahead. With the clock put right, its watcher heard of none of five new files, and of no gap. `audit` had them under the old path.

**Cause,** by reading. A former place is stored under the leader's wall time, and `placement` takes a later row for a move that has yet to happen (`shard/src/state/feed.rs`).

**Fix to try.** Date events by a hybrid logical clock that mounts carry from each answer to their next change. At the least, give a gap.

**Test,** which is expected to fail: `feed::clocks::a_watcher_misses_nothing_below_a_directory_that_moved_while_a_clock_was_ahead`, in the simulator.
