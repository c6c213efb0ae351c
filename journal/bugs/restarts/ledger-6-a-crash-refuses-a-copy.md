# ledger-6: `copy_file_range` of an unchanged file gives `EPERM` across a crash

**Found by** an outside tester of clients' histories under faults (a model).

**How it showed.** A copy from offset 0 failed with nothing copied, in 2 runs of 2. No end had moved, so it should wait and succeed.

**To repeat it.** With `--survive-crashes`, save a `source` of 80,000 bytes and an empty `target` on node 2, and open both on node 1. After 3 s kill node 1's daemon. 2.5 s later start a copy of 5,000 bytes, and then start the daemon.
With a pause in place of the crash it succeeds.

**Cause,** by reading. After a crash the kernel's size is unknown, from 0 up. `vouch_for_size` (`fuse-coherence/src/lapse.rs`) then counts all of the file as hidden, and `check_copy` (`fuse/src/ops/gate/copies.rs`) refuses.

**Fix.** The successor peeks at the kernel's size before it first tells a file's attributes (`measure_after_crash`). Only what lies beyond that was hidden.

That would be wrong for a copy that was still at the gate from an earlier lapse, whose refresh had raised the size. So it is done only if the supervisor found the gate open and empty at the crash.
It says so in its list of holders, since a crash's handover is written at a level that older releases can read.

**Cost.** One peek for each file that was open for reading at a crash.

**Test.** `restart`: `copies::a_copy_of_an_unchanged_file_waits_through_a_crash`, which was an expected failure.
