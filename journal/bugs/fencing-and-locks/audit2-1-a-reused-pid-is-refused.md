# audit2-1: a program that reuses the pid of an ended job gets `EIO` (open)

**Found by** a tester (a model), in [an audit](../../audits/the-outside-audit-of-0.4.1.md). 0.4.0 has it too.

**Seen.** A program that takes no locks had a `rename` refused with "process N has lost a lock", where N was its own pid. A job with that pid had lost a lock and ended, and its worker still had the descriptor.
A script that picks the pid with `clone3` showed it in 3 of 3 runs. With another pid the program is served.

**Cause,** by reading. `Birth::is_of` (`fuse/src/descent/record.rs`) accepts any birth with that pid at or after the process's start, so a later process passes for the job.

**Fix to try.** Bound the birth's time from above too, when the process is a recorded job.

**Test.** None yet.
