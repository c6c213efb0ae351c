# reloads-1: a busy node never wound down

An outside tester of reloads (a model) found it.

**How it showed.** Programs kept writing while other nodes rewrote files that were open there, with commits of 40 ms. A reload gave up after 45 s. A stop took 15 s, and unrelated logs lacked lines whose `write` had returned.

**Causes.** Whenever one of the daemon's threads was at work, every parked call was let through each 20 ms. Other nodes kept those threads at work, so new writes came faster than they were committed. And at its limit a stop unmounted and left, with the last batch unsaved.

**Fix.**

- Only calls that may hold a lock which one of our threads wants are let through. `open`, `close`, locks, direct reads and writes to files that we are not working on stay parked, so each program soon comes to rest.
- All are still let through if nothing has moved for 1 s while our threads are at work, or 3 s otherwise, and in any case after 12 s. So a wrong guess costs time, and is no deadlock.
- A stop that has not wound down ends the mount, and then waits for the buffers, for as long as its lease is renewed and at most 15 s more.

**What failed.** The first try let all calls through after 0.4 s, doubling up to 3 s. That started every program again before the last round had died down, and the reload still gave up. Going by progress, it took 2.7 s in one run.

**Cost.** A call can stay parked for 12 s instead of 3, while others are getting on. A stop can take 30 s instead of 15.

**Tests.** `busy` in `restart`. Their load kept a build without the fix from reloading. The wait after the unmount has no test of its own, and the stop's test was not run without the fix. Both of the tester's cases pass.
