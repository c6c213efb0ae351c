# What the fixes of 0.4.1 cost a render task

**Method.** `shot --fsync --rate 4 --warmup 10 --seconds 30` on 8 mounts of one machine, by a user who owns none of the files. Release builds of 8bd6105b (0.4.0) and 551f346b took turns, three times each.

| Milliseconds, in each run | 0.4.0 | 551f346b |
|---|---|---|
| p99 | 248, 116, 140 | 92, 123, 112 |
| Median | 81, 66, 64 | 58, 64, 60 |

No call failed, and no answer was wrong.

**What it shows.** No cost at this size. It does not show a gain: the host was noisy, the ranges overlap, and the p99 of so short a run rests on a few tasks. Nothing was measured at 400 nodes.
