# scribe-5: a position beyond the end, after an append raced a truncation

**Fixed in part.** Found by an outside tester (a model). 0.3.1 does the same, in 20 rounds of 300.

**How it shows.** One node appends while another opens the file with `O_TRUNC`. Both sync, and the first appends again, with nothing to overlap. Its position was 5,026 in a file of 6 bytes, in 11 rounds of 300.
If the two take turns it is right.

**Cause,** from reading the code. The reply to the racing write raises the kernel's size to the end that the kernel had supposed. `purge_for_write` mends only an end that falls short. With no reader, nothing lowers one that overshoots.

There are three orders, and the first guess had only the first. The append lands after the truncation, below its supposed offset. Or it lands before, and the truncation's refresh lowers the size ahead of the reply.
Or that refresh overlaps the reply, and so keeps the write's end (`size_for`).

**Fix.** One test covers them: the kernel's size may be above the last size that has all of this mount's writes in it (`is_end_too_high`). It costs no request. A file with an appender is then brought up to date:
in the background after a write's reply, before a refresh ends, and before `fsync` or `close` returns.

The first version compared the size that was last *told*. It failed the test at once, since `fsync` took a lowering that was under way for done.

Wrong positions in 1,000 rounds, on five nodes on one busy machine, one run each:

| Descriptor | Between the appends | Before | After |
|---|---|---|---|
| write-only | `fsync` | 54 | 0 |
| read and write | `fsync` | 5 | 0 |
| write-only | nothing | 112 | 21 |
| read and write | nothing | 11 | 1 |

## What is left

An append that starts before the background step has ended takes the high size. Linux raises the size after the reply, and the next append reads it with no request, so the daemon has no moment in between.

| Option, not built | Why not |
|---|---|
| Refuse that append with `EINTR`, as after a lapse | C's `stdio` does not repeat it, so a wrong position would become a lost record. |
| Queue a thread at the file's lock before the reply | Linux lets a new call take the lock ahead of a waiter, and the call that follows at once is just the one that is left. |
| Have the truncation's refresh wait for the write | A write can be waiting for another node's refresh, so two appenders could wait for each other. It would not help where the append comes second. |

**Tests.** `calls`: `appends::a_lone_append_finds_the_end_after_the_last_one_raced_a_truncation`, and `appends::an_append_finds_the_end_straight_after_one_that_raced_a_truncation`, which is expected to fail.
