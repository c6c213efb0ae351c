# 0.4.0 beside 0.3.1

0.4.0, at "Record the result of pynfs", was timed against 0.3.1, at "Name the mended hang in the changelog". The table has every run, in order, and a dash where a row was not run.
No run had a wrong answer or an error. CPU is that of all the daemons. No change was timed by itself here, and the last fixes of 0.4.0 came later.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| paced `shot`, another user, p50 ms | 4,060; 3,859; 3,993 | 59.2; 63.4; 62.4 |
| its p99, ms | 5,302; 4,899; 4,631 | 91.2; 104; 93.3 |
| its longest task, ms | 5,356; 5,292; 4,636 | 93.2; 154; 99.4 |
| its CPU, ms a task | 2,292; 2,175; 2,171 | 184; 187; 189 |
| paced `shot`, the owner, p50 ms | 97.5; 70.3; 72.4 | 56.1; 54.0; 55.1 |
| its p99, ms | 157; 99.6; 110 | 89.1; 76.6; 95.4 |
| its longest task, ms | 159; 120; 112 | 91.5; 77.6; 97.3 |
| its CPU, ms a task | 279; 182; 179 | 164; 161; 161 |
| `shot --fsync`, flat out, another user, tasks/s | 6.4; 6.4; 6.4 | 135; 80.5; 86.4 |
| its p99, ms | 4,496; 4,496; 4,182 | 579; 612; 533 |
| its CPU, ms a task | 1,986; 1,978; 1,989 | 76.1; 69.8; 63.0 |
| `render --fsync`, tasks/s | 108; 111; 114 | 107; 107; – |
| its p99, ms | 440; 457; 415 | 474; 524; – |
| its CPU, ms a task | 82.7; 74.0; 72.8 | 80.3; 82.1; – |
| `append`, per second | 2,357; –; – | 2,302; 2,716; – |
| its p99, ms | 20.7; –; – | 19.1; 17.6; – |
| its CPU, ms each | 3.45; –; – | 2.25; 1.95; – |
| `locks`, per second | 700; –; – | 604; 629; – |
| its p99, ms | 84.9; –; – | 102; 112; – |
| its CPU, ms each | 7.74; –; – | 4.08; 4.05; – |
| `tar x` of 1,000 files, ms | – | 3,719; –; – |
| the processors' wait for the host in the whole run, s | 8; 9; 5 | 12; 22; 2 |

In a local directory, another user's paced `shot` had a p50 of 11.4, 10.1 and 12.2 ms, and a p99 of 14.6, 14.4 and 13.3 ms.

- **The main job's p99 falls from 4,899 to 93 ms,** since the kernel caches "no list" in [a tree with no access control lists](../decisions/speed/a-tree-with-no-access-control-lists.md). Another user's p50 is still 13% above the owner's, and its CPU 16%.
- **The goal of 3 times a local directory's p99 is missed:** it is 6.5 times. [A task phase by phase](a-task-phase-by-phase.md) says what is in the way.
- The owner's p50 falls by 24%, p99 by 19% and CPU by 11%, with ranges apart.
- **Flat out, the rate still varies by a factor of 1.7.** Its median of 86 is well below the owner's 152 in [the earlier, shorter runs](what-the-first-changes-of-0.4.0-cost.md#with-the-changes-for-speed).
  The shared disk [slows after a burst](../decisions/speed/stalled-streams.md), which may explain it. These runs cannot tell that from a cost of the user or of the build.
- **`render --fsync` is 4% slower and `locks` 10 to 14% slower, both with a worse p99.** There are too few runs to be sure, but `locks` was slower in two of the three earlier pairs too.
- The one `tar` figure does not hold for the release. "Commit a copied file's times and owner before their calls return" has since taken out the shortcut that saved `tar` two commits a file.

## The method

The machine and the commands are [those of the earlier comparison](what-the-first-changes-of-0.4.0-cost.md#the-method), with the same outside load generator: 32 cores, Linux 6.18, a fresh cluster of eight for each row, and three turns each with 0.3.1 first. These differ:

- Flat-out `shot` was like `baton bench shot --fsync --warmup 5 --seconds 15 --user 65534 M`. It had 12,000 cold files on 0.4.0 and 2,000 on 0.3.1, which reads far fewer. None was read twice.
- Run by root, `baton bench` now needs `--user 0` for the owner's rows.
- Each run had about three minutes, and left out the rows that did not fit. So `stream`, and `shot` in a tree with lists, were not run at all.
