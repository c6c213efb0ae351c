# The tables of 0.3.0

These were the manual's figures until [0.4.0 was timed beside its peers](0-4-0-beside-its-peers.md). They are of 0.3.0, or of the *compared build* just before it, and the targets are those of that time.
The tasks ran as the files' owner. [Another entry](0-3-0-beside-its-peers.md) says what we learnt from them.

## Beside its peers

Median (lowest–highest) of three rounds. "Times better" compares our median with the best peer's, and so does the target.
[The raw results](the-tables-of-0-3-0.csv) have every run.

| Row | BatonFS | MooseFS | GlusterFS | CephFS | Times better | Target |
|---|---|---|---|---|---|---|
| paced `shot`, p99 ms | 170 (136–298) | 1,191 (998–1,191) | 1,963 (1,124–3,053) | 4,496 (one run) | 7.0 | 4, met |
| paced `shot`, p50 ms | 80.7 (68.2–87.0) | 1,032 (931–1,091) | 1,015 (713–1,325) | 3,926 (one run) | 12.6 |  |
| paced `shot`, CPU ms a task | 328 (300–514) | 831 (764–853) | 1,331 (1,075–1,753) | 2,186 (one run) | 2.53 |  |
| `shot --fsync`, tasks/s | 82.6 (80.1–116) | 19.5 (15.2–19.5) | 17.1 (12.8–19.4) | 9.6 (one run) | 4.2 | 5, **missed** |
| `shot --fsync`, CPU ms a task | 96.8 (60.1–134) | 610 (584–699) | 1,035 (949–1,338) | 1,728 (one run) | 6.3 | 5, met |
| `render`, tasks/s | 123 (115–320) | 224 (218–244) | 121 (116–125) |  | 0.55 |  |
| `render --fsync`, tasks/s | 157 (102–350) | 239 (232–248) | 98.6 (89.8–104) |  | 0.66 | 1.5, **missed** |
| `hotdir`, creates/s | 4,287 (4,215–4,413) | 3,281 (3,071–3,387) | 1,234 (961–1,320) |  | 1.31 | 2, **missed** |
| `append`, per second | 3,137 (2,731–3,196) | 708 (610–739) | 309 (294–322) | 791 (730–845) | 4.0 | 5, **missed** |
| `storm`, p50 ms | 17.0 (17.0–19.1) | 48.8 (47.7–48.8) | 28.6 (28.1–32.2) | 2,651 (931–4,631) | 1.68 | 2, **missed** |
| `locks`, per second | 633 (563–699) | 482 (421–490) | 244 (243–262) | 328 (310–328) | 1.31 | 1, met |
| `stat`, per second | 7.6M (7.5M–7.9M) | 46,106 (42,181–51,793) | 6.2M (6.1M–6.5M) |  | 1.24 | 0.5, met |
| `stream`, write MB/s | 171 (160–433) | 570 (483–692) | 226 (165–289) | 465 (380–798) | 0.30 | 1, **missed** |
| `stream`, read MB/s | 948 (761–2,116) | 1,852 (1,775–2,890) | 2,159 (1,943–2,197) | 2,428 (1,136–2,520) | 0.39 | 1, **missed** |

Two peers gave wrong answers. CephFS lost appended records in every run of `shot` and `append`. GlusterFS lost increments in every run of `locks`,
missed a scene in every paced `shot`, and read old textures in one flat-out run.

**Rows that write much are noisy.** All nodes share one virtual disk, which [slows after a burst](../decisions/speed/stalled-streams.md).
That is probably why `render`, `stream` and flat-out `shot` vary up to fourfold for one build.

## Beside older builds and a local directory

Commit 6737554 precedes 0.1.0, and gave wrong answers that [were costly to mend](what-the-fixes-cost.md). "Times better" is the compared build over the one to its left.

| Row | 0.1.0 | Times better | 6737554 | Times better | A local directory |
|---|---|---|---|---|---|
| paced `shot`, p99 ms | 2,030 (1,896–2,131) | 11.9 | 129 (129–153) | 0.76 | 14.0 (13.5–15.3) |
| paced `shot`, p50 ms | 1,359 (1,191–1,728) | 16.8 | 78.6 (76.5–80.7) | 0.97 | 10.1 (9.6–13.2) |
| paced `shot`, CPU ms a task | 1,032 (917–1,104) | 3.1 | 259 (236–273) | 0.79 |  |
| `shot --fsync`, tasks/s | 19.3 (17.8–22.3) | 4.3 | 159 (78.3–188) | 0.52 | 905 (772–1,115) |
| `shot --fsync`, CPU ms a task | 453 (390–459) | 4.7 | 52.0 (51.9–57.6) | 0.54 |  |
| `render`, tasks/s | 94.6 (89.2–220) | 1.30 | 109 (107–191) | 1.13 | 5,504 (5,276–6,140) |
| `render --fsync`, tasks/s | 188 (103–200) | 0.84 | 117 (113–145) | 1.34 | 1,143 (1,143–1,156) |
| `hotdir`, creates/s | 3,876 (3,576–4,533) | 1.11 | 4,475 (4,069–4,993) | 0.96 | 32,030 (31,397–32,083) |
| `append`, per second | 2,534 (2,483–2,723) | 1.24 | 4,600 (4,531–4,873) | 0.68 | 479,154 (461,791–515,776) |
| `storm`, p50 ms | 14.3 (14.0–14.6) | 0.84 | 13.0 (12.7–13.8) | 0.76 | 5.6 (5.0–5.6) |
| `locks`, per second | 667 (639–694) | 0.95 | 713 (705–767) | 0.89 | 84,424 (84,259–105,427) |
| `stat`, per second | 53,114 (51,036–57,051) | 143.9 | 8.3M (8.3M–8.5M) | 0.92 | 12.1M (12.1M–12.5M) |
| `stream`, write MB/s | 177 (163–582) | 0.97 | 159 (155–600) | 1.08 | 2,475 (2,122–2,637) |
| `stream`, read MB/s | 2,839 (2,529–3,008) | 0.33 | 2,661 (2,530–3,445) | 0.36 | 4,627 (4,326–4,696) |

## 0.3.0, on a fresh cluster

The tables above are of a build that precedes 0.3.0's last fixes, and their paced `shot` follows a flat-out run, which slows it.
Here that build took turns with 0.3.0, the commit "Give the figures of 400 and 4,000 nodes, and the targets that they miss". Each run had a fresh cluster.
0.3.0's medians are worse, but the ranges overlap. [The journal](0-3-0-beside-its-peers.md) has the other rows, and each run of the tables below.

| Row | 0.3.0 | The compared build |
|---|---|---|
| paced `shot`, p50 ms | 72.3 (62.4–80.7) | 63.4 (63.4–64.5) |
| paced `shot`, p99 ms | 106 (87.0–281) | 93.3 (91.2–95.4) |
| paced `shot`, CPU ms a task | 201 (169–384) | 171 (168–178) |
| `shot --fsync`, tasks/s | 90.5 (84.2–144) | 132 (93.6–144) |

## Smaller workloads

Each is `baton bench WORKLOAD --warmup 3 --seconds 5`, on a fresh cluster of the compared build. The target is to be ahead of both others in rate and in p99. **Only `tail` meets it.**

| Workload | BatonFS | 6737554 | MooseFS |
|---|---|---|---|
| `python`, starts/s | 147 (135–172) | 184 (161–201) | 62.2 (51.6–68.6) |
| its p99, ms | 261 (229–324) | 212 (184–262) | 606 (537–750) |
| `preads`, tasks/s | 109,110 (104,143–113,400) | 118,622 (111,386–120,933) | 382 (270–3,054) |
| its p99, µs | 380 (352–564) | 386 (326–692) | 196,600 (159,700–219,100) |
| `faults`, tasks/s | 1,529 (1,492–1,554) | 1,536 (1,464–1,554) | 1,820 (1,806–1,855) |
| its p99, ms | 72.7 (71.2–89.1) | 71.2 (69.6–75.8) | 39.9 (38.1–44.3) |
| its longest task, ms | 2,098 (1,567–2,235) | 2,073 (1,541–2,110) | 67.1 (62.6–75.6) |
| `image`, images/s | 194 (189–208) | 200 (74.4–238) | 146 (60.4–181) |
| its p99, ms | 201 (195–201) | 189 (164–725) | 375 (220–832) |
| `tail`, lines/s | 5,693 (2,497–6,105) | 4,251 (2,307–4,728) | 307 (295–311) |
| its p99, ms | 9.9 (8.9–25.5) | 12.7 (10.8–26.6) | 106 (106–126) |
| `publish`, reads/s | 6,376 (4,990–7,123) | 3,760 (3,583–4,191) | 1,014 (898–1,164) |
| its p99, ms | 29.2 (27.5–37.6) | 27.1 (25.3–39.2) | 45.1 (36.6–62.5) |

The next rows ran on one mount with one thread. All **miss** their target of twice 0.1.0's speed.

| 1,000 small files, ms | BatonFS | 0.1.0, in two runs |
|---|---|---|
| `tar x` | 5,491 (5,229–5,739) | 5,123 (5,046–5,200) |
| `cp -a` | 4,423 (4,327–4,732) | 4,384 (4,275–4,494) |
| `rsync -a` | 6,949 (6,618–7,725) | 7,988 (7,445–8,530) |
| `pip install` | 5,114 (4,741–5,384) | 5,660 (5,187–6,134) |

## After a pause or a restart

These are rows of [`scripts/compare`](../../docs/testing.md#timing-a-change), on the compared build. [An earlier timing](what-0-3-0-gained.md#the-targets) has deaths, 2 ms round trips and one mount's streams.

| Row | Result | Target |
|---|---|---|
| `idle --rate 4 --warmup 30 --seconds 2`: p50 after five idle minutes | 120 ms (98–142), about twice a steady task's | 1.5 times, **missed** |
| `restarted-pass`: fetched again after a restart | 25%, in one run | under 5%, **missed** |

## How it was measured

- **The load** is an outside generator that knows only POSIX and checks every byte; `baton bench` has the same `shot` and
  `render` tasks. It ran as root, on eight mounts with four threads each. A `shot` task makes 2,000 stats, reads 200 texture tiles, a scene and 20
  cold files, writes and renames a 1 MiB frame, and appends to a shared manifest. `render` is its short form. `stream` writes 512 MiB on each
  mount and reads it on the next. CPU is that of all a system's daemons.
- **Lengths.** *Paced* is 4 tasks a second with `fsync`, for 30 s after 10 s of warm-up, so its p99 is the second-worst of 120 tasks. `shot --fsync` runs flat out for 10 s, and the other rows for 5 s.
  `hotdir` starts with 10,000 entries. `shot` has 20,000 cold files, but 2,000 on GlusterFS and CephFS, which are slow to make them.
- **BatonFS** is a release build of the commit "Record the last checks of 0.3.0, and a seed that fails": eight nodes, default settings, TLS on.
- **The peers** are MooseFS 3.0.117, GlusterFS 10.3 and CephFS 16.2 through `ceph-fuse`, with six servers and three copies. The first two
  trust cached attributes for a second. MooseFS answers `fsync` before it syncs, and keeps one unsynced copy of its metadata.
  To save time, CephFS ran `shot` once, and its empty cells not at all.
- **Order.** The systems took turns, and another began each round. Each of three groups had a fresh cluster: `shot --fsync` and then paced `shot`;
  `render`, `stat`, `append`, `locks` and `hotdir`; `storm`, `render --fsync` and `stream`. CephFS came last, with one cluster for all but `shot`.
- **The machine** is a 32-core virtual machine (AMD EPYC, Linux 6.18) that ran nothing else, with one virtual disk and loopback for a
  network. So these figures measure CPU cost and serialisation. [scale.md](../../docs/scale.md) has those for many machines.
- **The host's noise favoured us.** It took at most 1.2% of the CPUs' time in a run of the compared build, but up to 9% in a run of GlusterFS, 8% of 0.1.0 and 5% of MooseFS.
