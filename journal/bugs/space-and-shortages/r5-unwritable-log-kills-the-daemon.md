# R5: a log line that could not be written killed the daemon

**How it showed.** The file system with the logs was full. One node of five was killed, and the other four died as they logged that.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics. A log that blocked stopped each role that logged.

**Fix.** Failed writes are ignored. The daemon and its supervisor write their logs from a thread of their own (`baton/src/logging/outlet.rs`). Whoever logs
waits for that thread for half a second at most, and not at all while it is stuck. Beyond a backlog of 1 MiB, lines are dropped.

**Tests.** `shortages`: `logs::*`.

**Cost.** One thread, and a hand-off for each line.
