# Long waits: calls on a healthy node's files took about 5 s (partly open)

**How it showed.** In the outside check, on a very busy machine. Each call succeeded in the end, with the right answer.

1. Twice an exchange of two directories waited about 4.6 s while one node reloaded and another failed.
2. Once, calls on unrelated files waited 5.1 s when one node fell silent and another crashed 2.9 s later.
3. Once, with no fault, six opens of just-published files waited up to 5.1 s.

**Causes.** Those histories were not kept. The simulator gives waits of the same lengths in two ways, so we take these to be the causes.

- A change to something that a silent mount has cached waits out that mount's window, 2.1 s. Renewals are not logged, so a new council leader must assume that
  every mount has just been renewed. If the council changes leader during the wait, the wait starts again: up to 5.0 s in all. A reload hands the council over (1), and a crash forces an election (2).
- A mount may work on a recall for 3 s. Then it is revoked, and its window is waited out too: 5.1 s (3). It cannot finish while a starved thread
  [has yet to act on a reply](bug-n1-late-lookup-revives-a-name.md), and that check has a reader of the lowest priority. A change that spans two shards can pay this twice.

**Fix, for a reload, restart or stop.** The council's leader does not resign while the window of a mount that has stopped renewing is running out, nor for a second more, in which
the waiting calls take their remaining steps. It stays on for 3.5 s at most. Only the moment of the handover changes, so no answer depends on it. The longest wait in the test fell from 5.0 s to 3.0 s.
On real mounts, eight tries took 3.4 to 4.1 s before, and 1.8 to 3.1 s after.

**Cost.** Beside a fault, a reload, restart or stop of the council's leader can take 3.5 s longer. The node serves its programs meanwhile.

**Left**, with no fix attempted:

- *A second node fails*, such as the council's leader or the shard's. Its own mount's window has to be waited out too, and begins only then. Two failures in a row thus cost two windows, and only a shorter window would help.
- *A recall that does not end.* Revoking sooner would shorten the wait. But it empties all of that mount's caches and leaves its kernel to the lapse of its lifetimes, just when its machine is overloaded.

**Tests.** `crates/sim/tests/cluster/waits.rs`. The first shows the fix, and the other two are expected to fail.
