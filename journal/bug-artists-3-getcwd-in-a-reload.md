# artists-3: `getcwd` is old for a moment during a reload (open)

**Found by** an outside tester of everyday use (a model). 0.3.0 does it too.

**How it showed.** Three nodes kept moving each other's working directories, and one was reloaded about once a second. A rename took 2 to 3 s, and `getcwd` gave the old path for up to 0.4 s after it had returned,
also on a node that was not being reloaded. That happened 4 times in 15 s, and never in 40 s without reloads.

**Cause.** Not traced. A mover waits 2 s for another mount's [kept lock](bug-k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept), and each such rename took just over that.
The tester's guess was that a mount which winds down parks a call that the moves need (`session/wind_down.rs`).

**Tried, and removed.** Both let calls on names through more often during a wind-down, and neither helped. So the guess is probably wrong.

| Commit | Old paths in each run, of up to 40 s |
|---|---|
| neither | 1 |
| "Try parking no call on names while a mount that reloads has a turn" | 4, 0 |
| "Try parking none either while it follows a move or has a notice" | 4, 4, 1 |

**Not tried.** A new daemon is not handed the notices that the old one had. Its mount may then begin a move while another is under way, and each would have the locks that the other waits for.

**Test.** `coherence`: `crossings::working_directories_that_mounts_move_for_each_other_keep_up_through_reloads` is expected to fail. It failed 4 runs of 5 that shared four cores.
