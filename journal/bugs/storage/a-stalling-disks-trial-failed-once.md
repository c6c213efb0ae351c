# The trial of a stalling disk failed once, for no known reason

`faults::a_stalling_disk_costs_no_error` failed in CI at "Stop telling writers of pages that died with another node", with the seed 3306777213, after its usual 70 s. The same sources and seed had just passed elsewhere.
Only the end of the log was kept, and the test's message said only "a promise was broken". So we do not know which, and cannot rule out a loss or a wrong answer.

**Tried.** Thirty runs of that seed on that commit's daemon, on a saturated machine, kept every promise. A full host disk makes trials fail with `ENOSPC`, as three others did later; that is only a guess here.

**Changed.** A trial's message now has its seed, the broken promises and their evidence. The seed is in `failed-seeds.txt`.
