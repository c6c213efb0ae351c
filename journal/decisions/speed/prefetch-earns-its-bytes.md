# Prefetch earns its bytes

**Problem.** With [one budget for each mount](one-prefetch-budget.md), 400 nodes fetched 533 GB in a job's first minutes, where their programs read 94. A set that never fits cost 8 MiB/s on every node for ever.

**What pulls the other way.** Eight nodes run `shot` best if each has all 1.8 GB by its sixth task, when it has missed about 50 MB. No ratio that is safe for a farm allows that. A model of one node, in which fetching takes no time:

| Policy | MB after 36 tasks | Misses in a later task |
|---|---|---|
| none | 192 | 71 |
| 4 bytes for each byte missed | 576 | 38 |
| everything | 1,778 | 0 |

**Choice** (`chunks/src/prefetch/credit.rs`). A miss earns four times its bytes, unless the kernel had been given them before: then the set does not fit, and a guess would only push out another.
Beyond that a mount may go into debt, by its share of 16 GiB. Earnings repay the debt first, and it is forgiven after a minute with no miss. The old rate still caps it all.

| | Before | Now |
|---|---|---|
| unearned at a job's start, 8 mounts | 32 GiB | 16 GiB, which still covers `shot` |
| the same, 400 mounts | 1,600 GiB | 16 GiB |
| a set that never fits | 8 MiB/s while there are misses | four times the first misses, and nothing for repeated ones |

Those are the rules, which tests in the simulator hold. [A farm of 400](../../measurements/where-the-time-goes.md) later fetched a third as much as before, and its median task waited 30% longer for tiles. By the model, 400 nodes fetch three times what they would without prefetch, not 5.7 times, and their later tasks wait for half of the misses that they were spared.
The 16 GiB is a judgement: 14 s of one link of 10 Gbit/s.

**What lost, by reasoning alone.** An advance for as long as stores say that they are idle: a store cannot see a shared switch, which is what a farm saturates.

## Files that the mount has written

A steady task still had 15 cold reads on eight mounts, and 38 on two. The number followed the share of the set that each mount had written. Such a file comes with no directory's page, so its misses counted for no directory. Now the answer that names it says where it is.

That mends only a part. After 16 s of `shot` over 2,000 files on two mounts, the page cache had all of the other mount's files. Of the mount's own it had 25 to 34% before, and 62 to 74% after. We have not found what keeps the rest out.

## The scrub

A small store read all its chunks again at 8 MiB/s from its 45th second on, which was about 17 ms of CPU for each task of `shot`. It now reads at a sixteenth of that while programs are using it, but never too slowly to end a pass in a week.
Skipping young chunks would make a first pass free. But a new disk's first reads are when bad writes show, so they stay.
