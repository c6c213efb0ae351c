# holders-9 and F2+b: many lost locks, or one stuck process, held up every call on the node

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** Another program's `open` or `mkdir` elsewhere in the tree took 3.7 to 8.2 s each time, against 10 ms before, until the holders closed their files. With 2,000 locks it took 0.5 s. It showed in 2 runs of 2, on a busy machine.

**To repeat it.** Eight programs on one node hold shared `flock`s on 20,000 files in all. Pause its daemon for 15 s, wait 30 s more, and time another program's calls there. With as many open files and one lock, only the first call is slow, at 0.5 s.

**Cause,** by reading. For each request and each of the caller's ancestors, `Claim::mapped_by` calls `may_cover` for every claim (`fuse/src/ops/holders.rs`, `fuse/src/dead_mounts/claim.rs`), and each of those reads `/proc`. Once that takes 15 s, the call should give `EIO`.

**Fix.** The lost locks are gathered once for each loss or release, and not for each request. Each distinct job is judged once (`fuse/src/ops/holders/inspection.rs`).

**Test.** `fencing`: `holders::thousands_of_lost_locks_do_not_slow_other_programs` failed before. It uses 3,000 locks, and allows 4 s for 50 calls.

## F2+b: one stuck process

**Found by** a review of the known bugs (a model), by reading. Two passes look at every process of the machine: for those that share a lost lock, and for births that were missed.
Each went in turn, under a mutex. So one process whose files in `/proc` do not answer made every change wait 15 s and fail.

**Fix.** Both go through `survey` (`fuse-sys/src/survey.rs`), which leaves a look behind after 200 ms and goes on in a new thread. That time proves nothing.
A caller that may descend from the stuck process still waits for its look, and a process that the census leaves out has its children in doubt.

**Test.** Only the unit test `a_look_that_hangs_holds_up_no_other_and_counts_when_it_ends`. We found no way to make such a look hang on Linux 7.3.

**Cost.** A thread for each stuck process, while it is stuck.
