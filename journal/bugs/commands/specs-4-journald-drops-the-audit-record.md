# specs-4: journald drops most of `audit --follow --syslog` in silence (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** With journald's defaults, 37,500 of 96,064 events were kept. There was no gap, and the cursor was past them all. With `RateLimitIntervalSec=0` none was lost.

**Cause,** by reading. A datagram that was sent counts as a line that was logged (`baton/src/watch/syslog.rs`), and journald limits each service's rate.

**Fix to try.** Ship a unit with `LogRateLimitIntervalSec=0`. rsyslog's `imjournal` has a limit of its own.

**Test.** None yet.
