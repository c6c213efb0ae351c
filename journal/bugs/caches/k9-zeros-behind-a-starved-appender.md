# K9: `sendfile` gave zeros when an appender woke late

**How it showed.** An appender waited over a second for a CPU while another node truncated the file. Readers on its node then got zeros that nobody wrote.

**Cause.** A writer raises the kernel's size when it wakes. We waited for that by queueing for the file's lock, but after a second took it for done.

**Fix.** `Caches::outwait` goes on until the lock has been passed, or another call shows that it has the lock. The lock may have gone to a call that is waiting
for us, so `/proc` is asked as well. It is believed only if the thread has been running outside the kernel, or has been asleep for a whole second in which
no page was waiting for the cluster. Without either, the read fails after 15 s.

**What failed.** At first one sight of the thread asleep was enough. But on waking it sleeps again, on a page that it must drop before it raises the size, and the zeros came back.

**Cost.** Reads at the end of such a file wait for as long as the appender does.

**Test.** `mappings`: `sizes::an_appender_that_gets_no_cpu_for_seconds_uncovers_no_zeros`.
