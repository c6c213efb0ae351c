# Long waits: calls on a healthy node's files took about 5 s (partly open)

**How it showed.** In the outside check, on a very busy machine. Each call succeeded in the end, with the right answer.

1. Twice an exchange of two directories waited about 4.6 s while one node reloaded and another failed.
2. Once, calls on unrelated files waited 5.1 s when one node fell silent and another crashed 2.9 s later.
3. Once, with no fault, six opens of just-published files waited up to 5.1 s.

**Causes.** Those histories were not kept, so we infer the causes from tests and later runs that give such waits.

- A change to something that a silent mount has cached waits out that mount's window, 2.1 s. Renewals are not logged, so a new council leader must assume that
  every mount has just been renewed. If the council changes leader during the wait, the wait starts again: up to 5.0 s in all. A reload hands the council over (1), and a crash forces an election (2).
- A thread that is starved in the middle of a lookup [holds up its directory](../names/n1-late-lookup-revives-a-name.md) on its own node (3). A later run, at a load of over 1,000, had nine such
  opens of up to 7.3 s. Those that we traced overlapped a slow `stat` of the same name by a reader of the lowest priority on the same node.
- The simulator shows one more way, which no run is known to have met. A mount may work on a recall for 3 s. Then it is revoked, and its window is waited out too: 5.1 s for each shard that the change involves.

**Fix, for a reload, restart or stop.** The council's leader does not resign while the window of a mount that has stopped renewing is running out, nor for a second more, in which
the waiting calls take their remaining steps. It stays on for 3.5 s at most. Only the moment of the handover changes, so no answer depends on it. The longest wait in the test fell from 5.0 s to 3.0 s.
On real mounts, eight tries took 3.4 to 4.1 s before, and 1.8 to 3.1 s after.

**Cost.** Beside a fault, a reload, restart or stop of the council's leader can take 3.5 s longer. The node serves its programs meanwhile.

**Left**, with [what was tried](#a-new-leader-of-the-council):

- *A second node fails*, such as the council's leader or the shard's. Its own mount's window has to be waited out too, and begins only then. Two failures in a row thus cost two windows, and only a shorter window would help.
- *A starved thread.* Letting others past it is what gave N1's wrong answers.
- *A recall that does not end.* Revoking sooner would shorten the wait. But it empties all of that mount's caches and leaves its kernel to the lapse of its lifetimes, just when its machine is overloaded.
- *A whole mount stood still* twice for about 4 s in one later run, at a load of over 1,000 and just after faults on other nodes. That cause is not known, and no test shows it.
- *A node returns.* Calls often wait about 2 s just then, mostly after the council has moved leaders. Once the node was killed again during such a wait, and other files waited 4.8 s. That was not traced, and has no test:
  in 400 simulated runs that killed a node again within 10 s of its return, an exchange across two shards waited 2.7 s at most.

**Tests.** `crates/sim/tests/cluster/waits.rs`. The first shows the fix, and the other two are expected to fail. So is
`a_starved_thread_does_not_hold_up_others_in_its_directory`, in `coherence/latecomers.rs`. It failed in three runs of five, with waits of up to 9.7 s, but in neither of two
since [attributes lost their lifetimes](../caches/x6-x7-x9-attributes-inside-the-kernel.md). That may only have moved the point at which its thread falls asleep.

## A new leader of the council

A leader answers each renewal with all that was committed when it arrived. So a window that lacks some version of the map closes within 2.1 s of the moment at which any seat applied that version.
Each seat now notes those moments, and a new leader counts from them (`Commits`, in `council/src/leases.rs`). From level 8 a shard also learns which version has its revocation, so a new leader needs no second one.
Having a majority hear each renewal would do the same with far more messages, and was not built. It costs one more call for each revocation.

In `a_new_leader_of_the_council_goes_on_with_the_wait_for_a_revoked_mount` the longest wait fell from 3.9 s to 2.7 s, wherever the death came.

The older test still takes 4.9 s. By our reading, the dead leader there also led one of the change's shards. Its mount may have been renewed just before, 2 s into the call, and may only be cut off.
So the new shard leader must wait out a window that ends after 4 s, unless the log says that this mount had nothing cached.

## A recall that does not end

"Revoke a mount as soon as its recall is late" was built, and taken out. The test's wait fell from 10.2 s to 4.3 s, still over the target, since each of two shards waits out a window in turn.
And any recall that an overloaded mount did not finish at the first asking would empty all of its caches. That cost was not measured.

## Peeks that nobody waited for

After a lapse with 20,000 files open, on a loaded machine, calls waited up to 59 s, and refreshes gave up with `EIO` in the log. The calls that need a peek had waited 9, 15, 25 and then 42 s, which pointed to a queue that grew.
A knock that took over a millisecond was joined by a peek, and by another each time its wait doubled. All of those were still made after the knock had returned, which slowed the next knocks.
Now a push has one peek under way at most, and one that has been given up is skipped.
