# reloads-6: a directory's rename waits with no limit for a background job on another node

**Found by** an outside tester of reloads (a model).

**How it showed.** The rename took 17.7, 17.0 and 13.6 s in three runs, with no fault. [Earlier runs](../caches/k8-timers-and-slow-moves.md#the-slow-moves) had shown up to 6 s.

**To repeat it.** Another node knows the directory, and jobs of the lowest priority there keep calling `stat` on a file in its parent. They share one processor with 16 busy programs; the daemons have others. At an ordinary priority the longest of 175 renames took 0.4 s.

**Cause,** by reading. `steps_taken` (`fuse-coherence/src/ttl/in_flight.rs`) waits until each thread that has been let into the parent has run again, though it may want another name.
`drain_walks` (`fuse-coherence/src/moves/places.rs`) stops the clock of 2 s meanwhile.

**Tried.** Priority inheritance. After 0.5 s, a helper makes each such thread real-time for 0.1 ms at each look, until it has taken its step (`fuse-sys/src/nudge.rs`). Evictions wait for the same threads, and gain likewise.
A time limit would bring back a false `ENOENT` from `getcwd`. A lower niceness would not help a job whose whole control group is starved. Neither was built.

**That caused a worse bug** (syncs-2), which a tester of the fix (a model) found. A child that is born during a loan must not stay real-time, and the kernel then resets its niceness too. So idle jobs' children ran at the ordinary priority for good.
For a while only threads of the ordinary policy and niceness got loans, which left the tester's case open.
To mend such children afterwards would miss one whose parent is put off in the middle of its `fork`, so that was not built.

**Fix.** The kernel's own priority inheritance. A real-time thread of ours waits for a futex that names the starved thread as its owner (`FUTEX_LOCK_PI`). That raises only the priority in effect: the thread's policy and niceness stay,
and a child starts from those. The lender's timer cannot take a shared processor back from its equal, so a helper of a higher priority demotes the lender after 0.3 ms.

**Cost.** A thread of the daemon's for each loan. A daemon that may not be real-time makes none.

**Tests.** `coherence`: `latecomers::a_starved_thread_does_not_hold_up_others_in_its_directory` and `sleepers::a_move_does_not_wait_long_for_a_starved_walker`, which failed before.
`sleepers::the_children_of_a_thread_that_is_lent_a_processor_keep_its_low_priority` guards against syncs-2.
