# O5: after `carry-on`, one failed disk ended the tree for good

**Seen.** Six nodes lost power, and two booted late with intact disks. The operator ran the `carry-on` that `status` advised. One more disk failed.
With five of six disks intact, shards never had a leader again, and neither a restart nor `write-off` helped.

**Cause.** `carry-on` overwrote the absent nodes' disk ids at once, so that they would start afresh on their return. That left each of their groups with
exactly three votes, and nothing could undo it.

## Options

| Option | Outcome |
|---|---|
| Void an absent disk only when it returns and is not needed | Not built. "Not needed" means that three other voters work. If one of those dies before the two have been rebuilt, the group has two votes for good: the same bug in a shorter window |
| Never void it | Chosen. `carry-on` now says on a node's behalf what a node says that starts without its disk, and the disk counts again when it returns |

With honest disks a returning replica is an ordinary follower that lags. The voiding was there for the other case, in which a disk that stayed was old,
and the absent hold entries that the group has given up. Four things replace it.

| Danger | Guard | Test |
|---|---|---|
| The returning log ends in a term that nobody else remembers. It wins an election, and what was saved since the `carry-on` is lost | A replica whose probation ends on an excuse leaps 2^20 terms | `what_is_written_after_going_on_without_two_outranks…` |
| raft-rs acknowledges an append below its commit index without looking at it, so a replica that has forked counts as a copy until the next heartbeat | The terms are compared first | none of its own: the heartbeat's check hides it |
| A replica that has forked stopped its node's storage for good | A fork counts as damage. The files go to `damaged/` once the cluster can do without them | `nodes_that_return_with_what_a_carry_on_gave_up_are_rebuilt` |
| The council's seats remember the order, so as to survive the next blackout. An order that can be undone cannot be read from an old log: the absent may have voted since | Each seat keeps the excused seats in its identity, and answers a returning one only once it has struck it off there | `seats_that_may_have_voted_since_a_carry_on_are_waited_for_again` |

For the last, two simpler ways were weighed. Forgetting the order at each restart is safe, but a cluster of five with two dead nodes would then need an operator after every blackout.
Reading it from the log leaves the seconds in which a returned seat votes and two others have not yet applied that.

A node that was only cut off, and never stopped, used to need a restart. It now registers again when its map says that it lacks its disk.
Until then, for about a report's time, it votes while the order still stands: that is within the risk that the command states.

**Tests.** `one_lost_disk_after_a_carry_on_loses_nothing` loses a seat's disk or another, before the return or during it. It failed before, with three of six shards leaderless.
The [operators' seeds](../../decisions/testing/operators-in-the-simulator.md) find the bug when it is put back (`sabotage="absent-disk"`).

Two tests demanded the voiding, and now demand that the disks are kept. `replicas_that_have_come_to_differ_stop_and_say_so` needs a term to be led twice,
which the leap prevents, so it now waives the old disk's probation instead of excusing the absent.

**Cost.** One more election in a group that goes on by an excuse, and terms of three bytes. A field in the identity. The old command stays, for logs of format 5,
and a disk that format 5 has voided stays void.

**On real processes,** a second tester ran about 25 minutes of blackouts and `carry-on` under load, on 5 to 7 nodes: with a further disk lost, with further blackouts, with the absent only paused, and with an old disk among
those that stayed, so that both returning nodes had forked. Each time that `status` said safe, two more disks were destroyed and every confirmed write was read. Nothing was lost but what the old disk had forfeited.
