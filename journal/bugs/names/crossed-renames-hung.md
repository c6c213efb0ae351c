# Crossed: a rename and a removal on two nodes hung for over a minute

**Found by** the fault trial `two_nodes_return_with_older_disks`, once (`BATON_SEED=7788330992399934519`).

**How it showed.** Three seconds after two nodes had come back, an exchange of two names on one node and a removal of one of them on another hung. Both mounts logged a wait for their kernels to make way for another node's change.
One call gave up on its shard after 75 s. No answer was wrong.

**Cause.** A mount answers a push after 0.2 s, finished or not, and the leader repeats it. Each repeat started the work afresh, so work that always takes longer never counted as done.
A [directory's removal](names-2-getcwd-in-a-removed-directory.md) that meets a lock scans `/proc`, which takes that long on a busy machine. A rename that crosses the removal has such a lock, and keeps it while it waits in the same way.
A kept lock did the same to [an open file's rename](names-6-an-open-files-old-path.md), whose limit of 2 s began anew at each repeat.

**How it was traced.** Six threads on three mounts made, removed, renamed and exchanged two names. With files nothing waited in 60 s, and with directories nothing hung in 100 s.
With 220 ms added to each scan, they hung for 75 s in the first round, with the trial's lines in the logs. The trial's own logs had not been kept.

**A wrong guess.** The file's rename was blamed first, and its push was given a limit at the leader. But no such push lasts the 4 s after which a wait is logged, and the trial has one word for `unlink` and `rmdir`. That limit is gone again.

**Fix.** A repeat joins the work that the first attempt began (`client/src/push.rs`). Only a number tells it from the news of a later move, so a move or removal is now pushed as the settlement of a notice, which has one. No format changes.
A new owner's push still starts afresh, and has its limit at the leader. Besides, a mount keeps no file's renamer waiting while any change of its own waits for others. That held only for its renames of files.

| Option | Why not |
|---|---|
| A limit for every push | `getcwd` would be old on any mount that is merely slow. |
| Join by the directory alone | Work that began before a second move would answer for it. |

**Tests.** `coherence`: `crossings::a_removal_returns_*` and `crossings::an_open_files_rename_returns_*`. Each took 75 s before, the second with the leader's limit taken out.
A first form of the first had a round trip of 0.2 s and no lock, and passed without the fix.

**What is left.** An outside tester of waits (a model) traced the same cause (tally-4), with the cluster and 48 busy programs on two cores, beside 2,000 idle threads. That case no longer hangs, but in its one run the longest call took 13.8 s, against its limit of 10 s.
An exchange and an `rmdir` that cross can still each have a lock that the other's following needs, and only the 2 s for a kept lock part them.

## It came back

One run of the trial `a_pause_of_five_seconds_costs_no_error` (`BATON_SEED=4449054211845057958`) had the same hang, with no fault, on cores that another load shared.
Node 1 exchanged two directories between two parents. The exchange was committed, and within 0.1 s nodes 2 and 3 each removed one of the two. All three calls then waited for 53 s, as did the calls behind their locks.
Node 2's kernel did not make way for the exchange, and node 1's made way for neither removal. They ended only when the trial paused node 2, which was then no longer waited for. No answer was wrong.

**How it was traced.** Twelve programs on four mounts made, removed, opened and exchanged two directories in two parents, on a build that logs each slow step of a following.
Most clusters had one core. Four of 25 hung, in 31 minutes in all. Each time a round had been held for "0 s" for a minute, in none of the steps that were logged, and the one stack that was taken had a thread of ours in `lookup_slow`.

**Cause.** A round ends with a lookup of the directory's path, which can wait for a parent's lock. News of another move at that point stopped the clock of that wait, on the assumption that the round would end at once.
That holds for the step before, but the lookup cannot be called off. So the 2 s for a kept lock never passed, and two mounts waited for each other.

**Fix.** The first such news restarts the clock, and later news leaves it alone (`Following::move_on`). With that, none of 32 clusters hung, in 63 minutes in all. The longest call took 8.3 s.

| Option | Why not |
|---|---|
| Answer every push once a change of the mount's own has waited 10 s | It would end any circle, but also leave `getcwd` old beside any slow change. |
| Let the next round begin beside the old lookup | That lookup has an old path, and could drop the name that the next round gives. |

**Test.** `a_round_that_is_stuck_in_its_last_lookup_counts_as_held_from_the_first_news`, a unit test, which fails under the old rule. No test forces the order on real mounts; the fault trials can meet it.
