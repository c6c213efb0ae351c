# reloads-6: a directory's rename waits with no limit for a background job on another node (open)

**Found by** an outside tester of reloads (a model).

**How it showed.** The rename took 17.7, 17.0 and 13.6 s in three runs, with no fault. [Earlier runs](bug-k8-timers-and-slow-moves.md#the-slow-moves) had shown up to 6 s.

**To repeat it.** Another node knows the directory, and jobs of the lowest priority there keep calling `stat` on a file in its parent. They share one processor with 16 busy programs; the daemons have others. At an ordinary priority the longest of 175 renames took 0.4 s.

**Cause,** by reading. `steps_taken` (`fuse-coherence/src/ttl/in_flight.rs`) waits until each thread that has been let into the parent has run again, though it may want another name.
`drain_walks` (`fuse-coherence/src/moves/places.rs`) stops the clock of 2 s meanwhile.

**Not fixed yet.** The fix to try: raise the priority of a thread that a move is waiting for, until it has taken its step.

**Test.** It has none.
