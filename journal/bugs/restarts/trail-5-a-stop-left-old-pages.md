# trail-5, jobs-7: a clean stop left old pages and ends

Found by two outside testers (models), of stops and of users' jobs.

**How it showed.** After a stop with 200 faults under way, 35 of 100 mappings gave old bytes once another node had saved new ones, and `sendfile` reported the old end of all 100. One fault was enough for that on its own file.

**Cause.** The stop keeps new reads waiting, and the kernel keeps their pages locked. The last purge waited for those on all its threads, gave up after 200 ms, and the mount was ended regardless. The kernel takes no purge after that.

**Fix.** During that purge every read and write fails, as it would a moment later, and as it already did under the supervisor. After a wind-down nothing else can hold a page, so the purge then has 15 s.

**What is left.** After `SIGQUIT`, or a stop that could not finish its calls, it still has 200 ms.

**Test.** `stops::a_stop_leaves_no_page_and_no_end_though_many_faults_are_under_way` in `losses`, which failed before.
