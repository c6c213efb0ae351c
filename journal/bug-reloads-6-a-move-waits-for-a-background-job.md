# reloads-6: a directory's rename waits with no limit for a background job on another node (partly open)

**Found by** an outside tester of reloads (a model).

**How it showed.** The rename took 17.7, 17.0 and 13.6 s in three runs, with no fault. [Earlier runs](bug-k8-timers-and-slow-moves.md#the-slow-moves) had shown up to 6 s.

**To repeat it.** Another node knows the directory, and jobs of the lowest priority there keep calling `stat` on a file in its parent. They share one processor with 16 busy programs; the daemons have others. At an ordinary priority the longest of 175 renames took 0.4 s.

**Cause,** by reading. `steps_taken` (`fuse-coherence/src/ttl/in_flight.rs`) waits until each thread that has been let into the parent has run again, though it may want another name.
`drain_walks` (`fuse-coherence/src/moves/places.rs`) stops the clock of 2 s meanwhile.

**Tried.** Priority inheritance. After 0.5 s, a helper makes each such thread real-time for 0.1 ms at each look, until it has taken its step (`fuse-sys/src/nudge.rs`). Evictions wait for the same threads, and gain likewise.
A time limit would bring back a false `ENOENT` from `getcwd`. A lower niceness would not help a job whose whole control group is starved. Neither was built.

**That caused a worse bug** (syncs-2), which a tester of the fix (a model) found. A child that is born during a loan must not stay real-time, and the kernel then resets its niceness too. So idle jobs' children ran at the ordinary priority for good.
Only threads that have the ordinary policy and niceness now get loans. That leaves this bug open for jobs of low priority, as in the tester's case.
To mend such children afterwards would miss one whose parent is put off in the middle of its `fork`, so that was not built.

**Cost.** A program can see that policy during the loan. A kernel that gives the job's control group no real-time budget refuses it.

**Tests.** `coherence`: `latecomers::a_starved_thread_does_not_hold_up_others_in_its_directory` and `sleepers::a_move_does_not_wait_long_for_a_starved_walker`. They passed with loans for all, and are expected to fail now. No test shows a loan to an ordinary thread.
