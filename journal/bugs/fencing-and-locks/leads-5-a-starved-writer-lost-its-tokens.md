# leads-5: a starved node kept its session, and lost its buffered writes

**Found by** an outside tester (a model).

**How it showed.** A daemon got 1% of a core just after a program had written six files of 16 MiB. Another node read them. After 12 s all six tokens were seized.

**Cause.** The leader saw progress only as whole batches, and only in an answer that came within 600 ms.

**Fix.** [A holder that answers keeps its token](../../decisions/correctness/only-the-holder-gives-up-its-writes.md), however late the answer is. So does one that is set aside, and its readers wait with no limit, as the manual says.

**Test.** `writers::a_holder_whose_answers_are_all_late_keeps_its_token`, in the simulator.
