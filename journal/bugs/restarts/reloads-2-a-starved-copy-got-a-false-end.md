# reloads-2: a starved `copy_file_range` got a false end

**Found by** an outside tester of reloads (a model).

**How it showed.** A daemon was stopped for 3 s while another node appended to a file. A program there then copied from the old end, got no CPU for 30 s, and was given 0.

**Cause.** The gate refuses such a copy, but must first see in `/proc` that the call is one. A thread shows its call only while it sleeps, and each answer at the gate wakes all of them.
`Call::of` gave up after 10,000 looks, and a call that it could not see passed for no copy. Locks from `SEEK_END`, appends and truncations took a starved caller for a hidden one in the same way.

**Fix.** It looks until the thread sleeps or has gone. Only that thread waits for the outcome, and it could not have run anyway. To refuse it after a limit would fail plain reads for being slow.

**Cost.** A reload waits for such a thread, and gives up after its usual time.

**Test.** `mappings`: `gate::a_starved_copy_during_a_lapse_reports_no_old_end`, which got 0 before. It shows the daemon a starved thread through a mock of `/proc`. In the finder's case the starved copier now gets K3's `EPERM`.

## What is left

By reading, [a copier that is preempted between its look at the size and the gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md#the-calls-that-do-not-pass-it-in-time) can still miss the gate. The tester did not see that in 6,000 aimed tries on a kernel that does not preempt.
A caller outside the daemon's pid namespace still passes for no copier.
