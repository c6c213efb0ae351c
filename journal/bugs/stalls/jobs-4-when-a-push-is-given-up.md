# jobs-4 and jobs-6: pushes were given up too early, and too late

**Found by** an outside tester of jobs (a model).

**How they showed.** During a short reload, `getcwd` gave the old path for up to 1.7 s after another node's rename or `rmdir` had returned (jobs-4).
With one workstation unplugged, `rmdir`s waited about 5, 2.4 and 2.6 s, and walks through their parent with them (jobs-6).

**Causes.** A new daemon has no contact with the council yet, so it called an unfinished push done, as one that is out of touch does.
And unless the map called a node silent, each shard's leader spent four attempts of 0.6 s on finding that out.

**Fix.** A daemon counts as in touch for a window after its takeover. A leader asks the council about any mount that leaves a push unanswered for 0.4 s, and otherwise goes on trying for at least a window (`leader/pushes.rs`).

**Cost.** A move waits for a reload. A mount that takes long to follow is sent an empty push every 0.3 s.

**What is left.** In the tester's case one `rmdir` now took 2.9 s, and four others 0.4 to 1 s, since each leader still has to ask.
A mount that renews its session, and that no route from the leader reaches for 2.6 s, is treated as out of touch. It follows at its next survey.

**Tests.** The simulator's `pushes::a_move_waits_for_a_mount_that_has_reloaded_*` and `pushes::no_leader_waits_a_window_*`. Both failed before.
