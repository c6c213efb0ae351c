# Where a task's time goes, and what was left to take

**Problem.** A paced `shot` task took about 90 ms on a quiet machine, and the slowest in a hundred about 130 ms. A local disk does
it in 9. We had been guessing at the difference, so we timed each phase of the task, and each FUSE request with the kernel's
`fuse_request_send` and `fuse_request_end` tracepoints. Eight nodes on a quiet 32-core virtual machine:

| Phase | p50 ms | p99 ms | Requests a task, and their median cost |
|---|---|---|---|
| 2,000 stats | 18 | 33 | 314 `LOOKUP`s at 16 µs, nearly all for absent names |
| 200 tiles | 55 | 87 | 160 `READ`s at 160 µs; 220 each of `OPEN`, `FLUSH` and `RELEASE` at 21 to 35 µs |
| 20 cold files | 4 | 10 | |
| the frame | 12 | 16 | create 1.5 ms, 16 writes 2.5, `fsync` 6.5, rename 1.3 |
| the manifest | 2 | 3 | |

Durability and coherence, which we had expected to pay for, are a sixth of the task. The rest is reading. The kernel spends
another 20 to 40 µs between one request and the next, because a task that comes every two seconds finds every processor cache cold.

**What we changed.**

- **Cold tiles** are [fetched in pauses](../decisions/speed/fetching-in-pauses.md).
- **Renewals made the tail.** The first task finds 500 directories at once, so their [lifetimes](../decisions/design/kernel-lifetimes.md) were all
  renewed in one round of about 45 ms, on the thread that serves programs. Rounds are now levelled, and stand back for up to
  150 ms while programs are making requests. One run each: p99 165 ms before, on a host that was busy just then, and 134 after.
  With warming on, standing back could not be told from not doing so (148 on the busy host, and 128). It stays because a level
  round still takes 12 ms, but its gain is reasoned, not measured.
- **Upper directories lapsed.** We see that a directory is in use only by its misses, and those near the root have none. About
  every half minute one task made 475 or 515 lookups instead of 320. A miss now keeps the whole path to it renewed, and in the same
  count over a minute, no task made more than 346 once its mount had run a few.
- **A short scheduler slice.** A render node's cores are never idle. With a spinning process on each of the 32, one run each:

  | | p50 ms | p99 ms |
  |---|---|---|
  | the daemon stays where it is | 149 | 216 |
  | that, with a slice of 100 µs | 136 | 192 |
  | it [follows the caller](../decisions/speed/following-the-caller.md) | 133 | 196 |
  | **both** | **125** | **169** |

  With idle cores neither makes a difference (79 and 114 ms with neither, 81 and 106 with both), so we had been measuring
  following on the wrong machine.

**What we left, and why.**

- **`FLUSH` on read-only files** is 220 requests and up to 10 ms. It is the only notice that a process has lost its `fcntl` locks by
  closing *any* descriptor. We looked for a rule that skips it on files with no locks, but the choice is made at `open`, and a lock can
  come later. Skipping it would give wrong answers, however rarely.
- **Absent names** could keep a lifetime of a minute, since every walk first checks the directory's short-lived attributes. That would
  save about 5 ms. But a rename that holds a directory's lock during a recall waits until such lifetimes end, which would
  turn a rare 2 s stall into a minute.
- **A texture that is being rewritten** has no token for those few milliseconds, so each `stat` of it goes to the shard. The tasks
  that start with the publisher, one in four, make 10 to 50 such calls. That is much of what is left between p50 and p99. A token for
  attributes alone would cure it, at the price of a second recall for every commit of a file that is being written.
- **The kernel's own read-ahead** turns many 64 KiB tiles into 128 KiB requests. Limiting it to 32 KiB changed nothing (91 and 122 ms).
- **Flat out**, a mount's one thread is the limit, at 172 tasks a second for eight. A third of its time is the interrupt that wakes each
  caller on another virtual CPU. Only fewer requests would help.
