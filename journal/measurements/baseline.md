# The baseline

The main job first ran from start to finish, with right answers, at commit `ba7c62a24dc0`, "Mount the tree: wire the kernel
adapter into the node". It is tagged `baseline`.

Eight nodes with four threads on each mount, on one quiet 32-core virtual machine, TLS on. One run of each; the flat-out rows
measured 6 s. Every row had 0 wrong answers and 0 errors. [A later comparison](an-older-build-beside-its-peers.md) has repeated runs.

| Scenario | Result |
|---|---|
| `shot` paced at 4 tasks/s | p50 220 ms, p99 407 ms |
| `shot --fsync` | 80 tasks/s, 123 ms of the daemons' CPU a task |
| `render --fsync` | 152 tasks/s |
| `hotdir` | 2,091 creates/s |
| `append` | 4,645 appends/s |
| `storm` | all have the new data after 14.8 ms (p50) |
| `locks` | 425 increments/s |
| `stat` | 6.5 million stats/s |
| `stream` | 763 MB/s written, 3,126 MB/s read |

The paced run was the first on its machine, and so paid for [touching memory](../decisions/speed/first-touch-of-memory.md).

**It was not yet correct.** The workload found no wrong answer, but the [black-box checker](../decisions/testing/black-box-checker.md) and the
[simulator](../decisions/testing/simulator.md) went on to find more than a dozen bugs that this commit has. It is a baseline for speed only.
