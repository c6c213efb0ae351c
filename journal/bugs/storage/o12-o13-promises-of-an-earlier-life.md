# O12 and O13: a silent peer counted a promise that a disk had forgotten

Both were found by `baton_models::probation`, which was written for [O10](o10-a-blackout-with-one-machine-away.md). No seed and no real run has shown either.
A replica that restarts alone took part once three proven voters had answered. That finds all that was *committed*. It does not find a promise that only the fifth voter has heard, and is still counting.

## O13: an acknowledgement

The leader is paused just after one follower has acknowledged an entry. That follower's disk loses it, and it restarts, and helps two others to elect a successor.
The last follower hears nothing of that, but gets the entry when the old leader wakes. The write is confirmed, and is then lost.

**Fix.** A proven majority is enough only if the leader of its latest term has answered too. If that leader is silent, the majority can elect another without the replica.
Answers do not say who leads, so a leader sends a heartbeat with its own, and no message has changed.

**Test.** `a_leader_that_slept_through_one_restart_cannot_commit…`, in `consensus`, confirmed the write before the fix.

**Cost.** A replica that restarts while its leader is dead votes only after the next election.

## O12: a vote

A candidate is paused or cut off when just one voter has heard it, and has voted for it. That voter's disk loses the vote. It restarts, hears from the three others, and follows their leader.
If one of those then gets the candidate's old request, the candidate wins with the forgotten vote, while the old leader commits with the same replica. What it commits can be lost.

It takes a disk that loses a synced write, a candidate that stays one throughout a peer's restart, and a request that reaches a third node only after that.

**Fix.** A candidate that has a majority asks its voters whether their votes are still on their disks, and counts only those answers (`consensus/src/node/recount.rs`).
A voter that forgot before the question gives none. One that forgets after it restarts when a majority is in the term, so its probation finds that term.

| Other options | Why they were not built |
|---|---|
| Raise O10's fence at every restart beside a silent voter | Each such restart would depose the leaders of all the groups that the two share |
| Put in each ballot a token for each peer's latest start, so that a candidate drops older votes | Random tokens have no order, and the third voter forgets them if it restarts too |
| Have a request for a vote echo a token from the voter's trial ballot | Only the three that answered the trial first could vote |

**Tests.** `a_candidate_cannot_win_with_a_vote_that_a_disk_has_forgotten`, in `consensus`: before the fix the candidate won without a confirmed write, and the two replicas that had applied it stopped as forked.
The model holds with one election before a lone restart or a blackout and one after, and fails without the recount. It has no changes of membership, and only one restart of each node.

**Cost.** Two messages, and one more round trip in each election or handover, with no sync. A commit costs nothing more.
