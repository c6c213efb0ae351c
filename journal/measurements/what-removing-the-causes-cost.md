# What the fixes of release 0.2.0 cost

**The question.** The owner of pages, the gate, the witness, the checked state file and the format level all touch common calls. The fixes before them had made the main job
[26 times slower](what-the-fixes-cost.md) before anybody timed it. So these were timed before their release, though only all together.

**Method.** 79df4b7 against "Start the node that has no gate as a production node in its test", alternately, three runs each, on a 32-core virtual machine that ran nothing else.
Eight nodes with eight mounts, a fresh cluster for each run, and the outside load generator of [the benchmarks](../../docs/benchmarks.md), its scenarios in the order below.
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

## The later fixes

The census of readers, notices of moves, the holding of appends and the breaking of leases came after that. They were timed by the same method, all together, against 7130bbc.
The candidate was "Say what is left of file leases across nodes". The CPUs waited for the host for 20, 1 and 3 s before, and 7, 1 and 1 s after. No run had an error or a wrong answer. `stream` was not run.

| | 7130bbc, each run | After, each run |
|---|---|---|
| paced `shot`, p50 ms | 1,493; 1,359; 1,359 | 1,258; 1,292; 1,258 |
| its p99, ms | 1,929; 1,728; 1,795 | 1,627; 1,963; 1,591 |
| its daemons' CPU, ms a task | 1,239; 872; 897 | 819; 855; 811 |
| `render --fsync` just after that, tasks/s | 190; 154; 182 | **96; 99; 96** |
| appends/s | 2,747; 2,735; 2,554 | **2,340; 2,508; 2,395** |
| increments/s under one lock | 672; 642; 597 | 597; 671; 587 |
| creates/s in one directory | 4,205; 4,396; 4,228 | 3,847; 4,209; 3,975 |
| `render --fsync` on a fresh cluster, in a second timing, of 8a2ec38 | 156; 179; 224 | 151; 222; 177 |

**Appends lost about an eighth.** We suspect [the commits that X12's fix adds](../bugs/caches/x12-position-after-a-lapse.md) on the leader's own node, but did not time that alone.

**`render` halved, but only after `shot`, and we do not know why.** Our first guess was new work on the mount's thread. Profiles of both builds on a fresh cluster were alike, and so is the last row.
In the first table both builds had runs near 95 and near 200, so there may be two states that a cluster falls into. Three slow runs of three may still mean that a fix makes the slow one likelier.
