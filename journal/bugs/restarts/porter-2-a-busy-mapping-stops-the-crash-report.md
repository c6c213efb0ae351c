# porter-2: a mapping that is in use stops the report of a crash

**Open.** Found by an outside tester (a model). It costs only the wait that every crash cost in 0.3.1.

**How it shows.** A program loads from one cached page every millisecond when its node's daemon is killed. Another node's write to an unrelated file then waits 1.8 s, in three crashes of three. If the program sleeps, that takes 0.1 s.

**Cause,** from reading the code. The supervisor's first purge drops the page. The program faults, which locks an empty page behind a `READ` that nobody answers, and the second purge sticks there (`fuse/src/supervisor/report.rs`).

**Not tried.** A page whose `READ` is still in the queue holds no data, so the purge could go round it.

From reading, that is less cheap than it looks. The supervisor empties the queue once, in `take_over`, straight after it starts the first purge, so the fault that this causes can come too late to be known.
It would have to go on reading the queue while it waits, and add what it finds to a handover that is already encoded. Taking a parked thread for a locked page would be a timer, and no proof.
The other way is to put the first purge off until all of the daemon's threads have gone, or its window ends, so that one pass will do.
