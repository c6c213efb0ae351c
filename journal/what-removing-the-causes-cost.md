# What the fixes of release 0.2.0 cost

**The question.** The owner of pages, the gate, the witness, the checked state file and the format level all touch common calls. The fixes before them had made the main job
[26 times slower](what-the-fixes-cost.md) before anybody timed it. So these were timed before their release, though only all together.

**Method.** 79df4b7 against "Start the node that has no gate as a production node in its test", alternately, three runs each, on a 32-core virtual machine that ran nothing else.
Eight nodes with eight mounts, a fresh cluster for each run, and the outside load generator of [the benchmarks](../docs/benchmarks.md), its scenarios in the order below.
The host was shared: the runs' CPUs waited for it for 50, 76 and 8 s before, and 148, 12 and 33 s after. No run had an error or a wrong answer.

| | 79df4b7, each run | After, each run |
|---|---|---|
| paced `shot`, p50 ms | 1,829; 1,527; 1,124 | 1,225; 1,493; 1,124 |
| its p99, ms | 2,382; 1,929; 1,695 | 1,728; 1,996; 1,661 |
| its daemons' CPU, ms a task | 1,371; 910; 840 | 792; 884; 778 |
| `render --fsync`, tasks/s | 94; 130; 215 | 102; 98; 198 |
| appends/s | 2,490; 2,405; 2,653 | 1,925; 2,336; 2,814 |
| increments/s under one lock | 691; 521; 592 | 431; 594; 626 |
| creates/s in one directory | 4,209; 3,950; 4,393 | 3,333; 4,351; 4,487 |
| `stream` writes, MB/s | 354; 388; 305 | 337; 671; 324 |
| `stream` reads, MB/s | 1,177; 1,653; 2,785 | 3,388; 1,726; 3,720 |

**What it shows.** Every row's ranges overlap, so nothing has measurably changed, and a loss of a fifth could hide in the noise. The main job is still as slow as the earlier fixes left it.
Each fix's own entry has the narrower costs that were measured for it alone.
