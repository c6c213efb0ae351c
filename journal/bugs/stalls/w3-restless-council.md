# W3: while the council changed leader, a dead node was never fenced or replaced

**Seen.** With the council's leader restarted every 2.5 s, a dead node's lock was still held after a minute. With a new leader every 20 or 45 s, its copies were never made again.

**Cause.** Each leader started the clocks again. It knew nothing of how long a node had been absent, and cut a session's silence back to 7 s.

**Fix.** The leader tells the other seats how long each silent node has been away, as it already did for sessions. A new leader inherits both whole.
It still listens for 3 s before it expires a session, but never beyond 13 s of silence in all.

**Tests.** `restless` in the council's `cluster` suite.

**Cost.** A few bytes for each silent node in a seat's briefing. A session that returns after 10 to 13 s, during an election, gets less than 3 s to find the new leader.
