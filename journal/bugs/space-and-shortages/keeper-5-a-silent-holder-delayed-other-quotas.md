# keeper-5: a paused node's temporary file held up moves into another quota

**Found by** an outside tester of the operator's tools (a model).

**Seen.** The council's leader was paused while it had unlinked files open under one quota. Moves into another took 6.1 s, against 2.7 s without those files.

**Cause.** A shard that counted an orphan asked its holder before answering any poll. A new leader of the council polls twice, and each waited 2 s for the paused node.

**Fix.** Polls are answered at once. A report says which projects include orphans, and when their holders were last asked. Only a refusal under one of those projects waits for that.
The date travels with the counts, so the empty log entry that ordered such reports has gone.

Not asking a holder that has been silent would have given false refusals after its return. That was not built.

**Test.** The simulator's `a_silent_holder_does_not_hold_up_another_quota`, which failed before.
