# Release 0.3.0 beside its peers

**The question.** [The first timing of 0.3.0](what-0-3-0-gained.md) borrowed its peers' figures from an older run, and left several targets unmeasured. What are the ratios when all take turns?

[The tables](the-tables-of-0-3-0.md) have the medians and the method, and [the raw results](the-tables-of-0-3-0.csv) every run beside the peers. The other runs are below, in order.
No run of any build of BatonFS had a wrong answer or an error. The runs took four virtual machines of one kind, so not all rounds of a row shared one.

## What we did not expect

- **Without `cache_acls`, a user who owns nothing waits 63 times as long as the owner.** That is four times MooseFS's wait, which was timed as root only.
  No run had that user without the container, but the setting alone removes the difference.
- **6737554 is still faster at most rows,** and twice as fast at flat-out `shot`.
- **`stream` reads at a third of 0.1.0's rate.** We suspect the disk cache's writes to the shared disk, and did not isolate it.
- **A flat-out run nearly doubles the next paced run's p99 and CPU,** as it did for [an older build](an-older-build-beside-its-peers.md#where-we-lose). The cause is still unknown.
- **`faults` has a task of about two seconds in every run,** in 6737554 too.
- **A pass after a restart fetched 258 KiB of each 1,024 again,** where [an earlier run](../decisions/speed/a-disk-cache-that-keeps.md) fetched nothing. We did not record how much the first pass had kept.

## The last fixes

The compared build is "Record the last checks of 0.3.0, and a seed that fails". The released code is "Give the figures of 400 and 4,000 nodes, and the targets that they miss".
The rows from `stat` on shared a cluster, and time ran out before the compared build's third run of them. The released code's first paced run came straight after compiling.

| Row | The released code | The compared build |
|---|---|---|
| paced `shot`, p50 ms | 80.7; 62.4; 72.3 | 63.4; 64.5; 63.4 |
| paced `shot`, p99 ms | 281; 87.0; 106 | 93.3; 95.4; 91.2 |
| paced `shot`, CPU ms a task | 384; 169; 201 | 171; 178; 168 |
| `shot --fsync`, tasks/s | 90.5; 144; 84.2 | 144; 132; 93.6 |
| `stat`, per second | 8.6M; 8.3M; 7.5M | 8.3M; 7.9M |
| `append`, per second | 3,349; 3,260; 2,996 | 3,343; 3,290 |
| `locks`, per second | 735; 679; 616 | 798; 710 |
| `hotdir`, creates/s | 4,482; 4,125; 4,139 | 4,657; 3,998 |
| `storm`, p50 ms | 14.3; 17.6; 14.8 | 15.1; 16.1 |
| `render --fsync`, tasks/s | 119; 233; 326 | 122; 110 |
| `stream`, write MB/s | 292; 439; 340 | 177; 167 |
| `stream`, read MB/s | 1,748; 1,007; 1,822 | 1,820; 1,944 |

In a local directory, the paced p50 was 12.5, 11.7 and 12.5 ms, and the p99 14.6, 14.8 and 14.6. So the released code is at 5.8 and 7.3 times those, and the targets are 3 and 4.

| Paced `shot`, run by | p50 ms | p99 ms |
|---|---|---|
| root, who owns the files | 68.1; 61.2; 70.1 | 121; 119; 143 |
| another user | 4,358; 3,883; 4,293 | 6,029; 4,063; 4,424 |
| another user, with `cache_acls` | 68.6; 64.8; 69.6 | 135; 113; 133 |

The compared build always cached the lists. In one run, root's p50 and p99 were 58 and 104 ms, and the other user's 62 and 105.

## Smaller workloads, on the compared build

| Workload | BatonFS | 6737554 | MooseFS |
|---|---|---|---|
| `python`, starts/s | 172; 135; 147 | 201; 161; 184 | 68.6; 51.6; 62.2 |
| its p99, ms | 229; 324; 261 | 184; 262; 212 | 537; 750; 606 |
| `preads`, tasks/s | 113,400; 104,143; 109,110 | 120,933; 111,386; 118,622 | 3,054; 270; 382 |
| its p99, µs | 352; 564; 380 | 386; 692; 326 | 159,700; 219,100; 196,600 |
| `faults`, tasks/s | 1,529; 1,554; 1,492 | 1,554; 1,536; 1,464 | 1,806; 1,855; 1,820 |
| its p99, ms | 72.7; 89.1; 71.2 | 71.2; 75.8; 69.6 | 39.9; 44.3; 38.1 |
| its longest task, ms | 2,235; 1,567; 2,098 | 2,110; 1,541; 2,073 | 67.1; 75.6; 62.6 |
| `image`, images/s | 189; 208; 194 | 74.4; 238; 200 | 60.4; 146; 181 |
| its p99, ms | 201; 195; 201 | 725; 164; 189 | 832; 375; 220 |
| `tail`, lines/s | 2,497; 5,693; 6,105 | 2,307; 4,251; 4,728 | 295; 311; 307 |
| its p99, ms | 25.5; 9.9; 8.9 | 26.6; 12.7; 10.8 | 126; 106; 106 |
| `publish`, reads/s | 6,376; 4,990; 7,123 | 3,583; 3,760; 4,191 | 1,014; 898; 1,164 |
| its p99, ms | 29.2; 37.6; 27.5 | 39.2; 27.1; 25.3 | 45.1; 62.5; 36.6 |

In the first round the host took 26 and 40% of the CPUs during the others' `image`, and 9 to 15% during `tail`. In later runs it took up to 12%.
`listing` ran once, and shows little: a task took 38 s while the host took 32%, and 7.8 s on 6737554 while it took 13%. MooseFS did not run it.

To save time, the three clusters of `idle` ran together, 12 s apart. The second round above, and the first of `publish`, ran during their five idle minutes.
The eight tasks that followed had a p50 of 98, 142 and 120 ms, and the longest took 121, 189 and 131.

| 1,000 small files, ms | BatonFS | 0.1.0, in two runs |
|---|---|---|
| `tar x` | 5,739; 5,491; 5,229 | 5,200; 5,046 |
| `cp -a` | 4,732; 4,423; 4,327 | 4,494; 4,275 |
| `rsync -a` | 7,725; 6,618; 6,949 | 7,445; 8,530 |
| `pip install` | 5,384; 5,114; 4,741 | 5,187; 6,134 |
