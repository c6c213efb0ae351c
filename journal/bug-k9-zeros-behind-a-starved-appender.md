# K9: `sendfile` gave zeros when an appender woke late

**How it showed.** An appender waited over a second for a CPU while another node truncated the file. Readers on its node then got zeros that nobody wrote.

**Cause.** A writer raises the kernel's size when it wakes. We waited for that by queueing for the file's lock, but after a second took it for done.

**Fix.** `Caches::outwait` goes on until the lock has been passed, or another call shows that it has the lock. The lock may have gone to a call that is waiting
for us, so after a second `/proc` is asked as well, and believed only if the thread is asleep again or has been running outside the kernel. Without either, the read fails after 15 s.

**Cost.** Reads at the end of such a file wait for as long as the appender does.

**Test.** `mappings`: `sizes::an_appender_that_gets_no_cpu_for_seconds_uncovers_no_zeros`.
