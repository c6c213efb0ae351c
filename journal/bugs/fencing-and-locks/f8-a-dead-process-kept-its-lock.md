# F8: a dead process kept its `fcntl` lock

**How it showed.** A process exited during an outage that cost no lease, while its parent shared the descriptor. Its lock stayed
until the parent closed the file.

**Cause.** `FLUSH` gave up after 15 s, and nothing else unlocks before the last `close`.

**Fix.** A `close` that fails leaves its unlock to a task that goes on for as long as the session. That task is counted like a release:
later lock requests on the file wait for it, and so does a handover. A grant that it may have undone is asked for again before the
call returns.

**Test.** `fencing`: `a_close_that_fails_in_an_outage_still_ends_its_owners_lock`.

**Cost.** None.
