# artist-1: a delayed write lands with an old mtime (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A small write waited 2 s for a dead reader. `make` on a third node built a target from the old bytes meanwhile, and called it up to date for good. A paused leader does the same. After a cut, the mtime also went back by 2.7 s behind another node's saved write.

**Cause,** by reading. `unbuffered_write` takes the time before its first attempt (`client/src/write.rs`). `advance` takes a stored time that is seconds later for one set on purpose, and replaces it (`wire/src/times.rs`).

**Fix to try.** Date such a write at the leader, as appends are, or send its age. Settle it together with [artist-5](artist-5-two-clocks-date-one-programs-changes.md).

**Test,** which is expected to fail: `newer_than::a_write_that_waits_for_a_dead_reader_is_newer_than_a_target_built_meanwhile`, in the simulator.
