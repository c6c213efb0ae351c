# artists-3: `getcwd` was old for a moment during a reload

**Found by** an outside tester of everyday use (a model). 0.3.0 does it too.

**How it showed.** Three nodes kept moving each other's working directories, and one was reloaded about once a second. A rename took 2 to 3 s, and `getcwd` gave the old path for up to 0.4 s after it had returned,
also on a node that was not being reloaded. That happened 4 times in 15 s, and never in 40 s without reloads.

**The first guess.** A mover waits 2 s for another mount's [kept lock](../caches/k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept), and each such rename took just over that.
The tester's guess was that a mount which winds down parks a call that the moves need (`session/wind_down.rs`).

**Tried, and removed.** Both let calls on names through more often during a wind-down, and neither helped. So the guess is probably wrong.

| Commit | Old paths in each run, of up to 40 s |
|---|---|
| neither | 1 |
| "Try parking no call on names while a mount that reloads has a turn" | 4, 0 |
| "Try parking none either while it follows a move or has a notice" | 4, 4, 1 |

**Cause.** A new daemon was not handed the [notices](../caches/k8-dot-dot-is-the-old-parent.md#movers-take-turns) that the old one had. A trace of one failure showed this, in seconds:

| Time | Node | |
|---|---|---|
| 3.431 | 2 | gives notice of moving node 1's directory, commits, and waits for node 1 to follow |
| 3.450 | 0 | gives notice of moving node 2's, commits, and waits for node 2, whose rename has the locks |
| 3.451 | 1 | is reloaded |
| 3.684 | 1 | sees no notice, moves node 0's directory, and waits for node 0 |
| 4.434 | 1 | gets the renewal of node 2's notice |
| 5.484 | 2 | gives up on its locks, and node 0's rename returns unfollowed |

The last mover of a ring must see a notice, and be sent back. The trace seemed at first to show that node 1 had been given none. The log's throttle had dropped that line.

**Fix.** The handover carries the notices that still count, from level 9. They count as just given, because a renewal may have been waiting for the new daemon.

| Option | Why not |
|---|---|
| Hand over only once no notice is left | Steady movers elsewhere would put a reload off. |
| Move no directory for 2 s after each takeover | It would cover crashes and level 8 too, but every reload would delay such renames. |

**What is left,** by reading. The ring can still close after a crash, and before `baton upgrade finish`. A reload also forgets this mount's own claim to the turn. Other mounts honour that for 1 to 2 s,
and a walk that is still under way claims again. So it takes a slower reload, which begins between a second try's walk and its request.

**Test.** `coherence`: `crossings::working_directories_that_mounts_move_for_each_other_keep_up_through_reloads` failed 4 runs of 5 before. It has since passed 23 runs of 23, beside other clusters on the same four cores.
