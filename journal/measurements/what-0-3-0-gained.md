# What release 0.3.0 gained

**The question.** Most of this release's changes were timed alone, on a busy machine. What do they gain together, and what do they cost?

**The answer.** The main job's p99 is a twentieth of 0.2.0's. Locks, creates and large files on eight mounts gained nothing, `tar` is slower, and most targets are missed.
[A later timing](0-3-0-beside-its-peers.md) ran the peers side by side, and the targets that are not measured here.

**Method.** Release builds of 0.2.0 (be9afbc) and of this release, alternately, three runs each, on a 32-core virtual machine (AMD EPYC) that ran nothing else.
Eight nodes with eight mounts and default settings shared one disk, over loopback. No run had an error or a wrong answer. CPU is that of all the daemons. **Bold** is worse.

## The outside load generator

This is the generator of [the benchmarks](../../docs/benchmarks.md), with its defaults. The two `shot` rows shared a fresh cluster and the rest another, in the order below.
0.3.0 is "List the waits that lifetimes and lasting absences bring". The CPUs waited for their host for 5, 9 and 4 s under 0.2.0, and for 2, 123 and 4 s under 0.3.0, so its second run was disturbed.

| | 0.2.0, each run | 0.3.0, each run | Ratio of medians |
|---|---|---|---|
| paced `shot`, p50 ms | 1,829; 1,359; 1,292 | 58; 58; 67 | 0.043 |
| its p99, ms | 2,097; 1,829; 1,896 | 81; 98; 93 | 0.049 |
| its CPU, ms a task | 1,364; 852; 885 | 154; 158; 177 | 0.18 |
| `shot --fsync` flat out, tasks/s | 16.7; 19.6; 19.9 | 73; 57; 164 | 3.7 |
| its p50, ms | 1,829; 1,661; 1,661 | 440; 545; 182 | 0.27 |
| its p99, ms | 2,020; 1,829; 1,963 | 579; 814; 579 | 0.29 |
| its CPU, ms a task | 550; 450; 447 | 130; 149; 66 | 0.29 |
| `render --fsync`, tasks/s | 106; 100; 127 | 226; 103; 297 | 2.1 |
| its p50, ms | 323; 340; 174 | 83; 306; 85 | 0.26 |
| its p99, ms | 466; 407; 482 | 415; 663; 390 | 0.89 |
| its CPU, ms a task | 70; 71; 64 | 27; 50; 25 | 0.38 |
| appends/s | 2,613; 2,498; 2,392 | 3,541; 3,056; 3,223 | 1.29 |
| their p50, ms | 12.2; 12.7; 13.2 | 9.0; 10.4; 9.8 | 0.77 |
| their p99, ms | 18.1; 20.7; 19.7 | 14.0; 17.6; 16.1 | 0.82 |
| their CPU, ms each | 2.07; 2.13; 2.21 | **2.44; 2.81; 2.68** | **1.26** |
| increments/s under one lock | 618; 627; 548 | 699; 621; 583 | 1.01 |
| their p50, ms | 49; 50; 55 | 41; 48; 49 | 0.96 |
| their p99, ms | 95; 74; 106 | **182; 102; 187** | **1.9** |
| their CPU, ms each | 3.9; 3.5; 4.7 | **7.5; 7.8; 7.9** | **2.0** |
| creates/s in one directory | 4,226; 4,355; 3,871 | 4,185; 4,169; 4,167 | 0.99 |
| their p50, ms | 6.6; 6.5; 7.1 | 6.5; 6.5; 6.5 | 0.98 |
| their p99, ms | 20.7; 20.2; 23.9 | **26.0; 23.9; 26.0** | **1.25** |
| their CPU, ms each | 1.59; 1.48; 1.61 | **1.87; 1.88; 1.89** | **1.18** |
| `stream` writes, MB/s | 348; 613; 346 | 344; 405; 338 | 0.99 |
| `stream` reads, MB/s | 2,447; 3,336; 3,305 | **1,992**; 3,370; **2,000** | **0.61** |
| its calls' p50, ms | 1.79; 1.56; 1.52 | 1.13; 0.97; 1.04 | 0.67 |
| its calls' p99, ms | 306; 112; 289 | **323; 281; 323** | **1.12** |
| its CPU, ms a call | 5.8; 5.2; 5.3 | **6.4; 6.2; 6.3** | **1.18** |

After each run of 0.3.0, paced `shot` ran in a local directory. Its p50 was 11.4, 12.2 and 12.7 ms, and its p99 14.3, 14.3 and 15.1.

An earlier build, "Record what the data path gained in the end, and what it missed", ran once on such a machine, and had worse tails.
Paced, its p50 was 64 ms and its p99 178. Flat out it did 66 tasks a second, with a p99 of 1,929 ms. The p50 of `first` at 2 ms round trips was 954 ms.

## Rows of `scripts/compare`

Here 0.3.0 is "List what lifetimes leave open as wrong answers". Each row had a fresh cluster. `python` and `publish` ran for 5 s after 3 of warm-up. `tar` ran for 12 s, in which only one or two archives end.
The CPUs waited for 8, 6 and 13 s under 0.2.0, and for 16, 13 and 27 s in the runs of 0.3.0, which also held the single rows below.

| | 0.2.0, each run | 0.3.0, each run | Ratio of medians |
|---|---|---|---|
| `python`, starts/s | 20; 19.2; 19.2 | 169; 166; 149 | 8.6 |
| its p50, ms | 1,417; 1,393; 1,450 | 188; 193; 213 | 0.14 |
| its p99, ms | 1,491; 1,439; 1,532 | 241; 236; 262 | 0.16 |
| its requests a task | 14,877; 15,539; 15,034 | 407; 411; 418 | 0.027 |
| `publish`, reads/s | 1,810; 1,728; 1,666 | 7,151; 6,894; 6,584 | 4.0 |
| its p50, ms | 16.1; 16.5; 17.4 | 3.5; 3.5; 3.6 | 0.21 |
| its p99, ms | 35; 36; 37 | 27; 27; 29 | 0.75 |
| its requests a task | 177; 176; 176 | 36; 36; 36 | 0.21 |
| `tar x` of 1,000 files, p50 ms | 5,145; 5,079; 5,538 | **5,538; 5,702; 5,833** | **1.11** |
| its CPU in the whole run, s | 15.4; 15.4; 15.5 | **47; 44; 45** | **2.9** |

These ran once, on 0.3.0 alone. So did [`baton cp` and `baton rm`](../decisions/speed/copying-and-removing-in-parallel.md).

| | p50 ms | p99 | Longest task | |
|---|---|---|---|---|
| `paced` at 2 ms round trips | 127 | 395 | 395 | A task cost 562 ms of CPU, and 41 MiB were fetched for each. |
| `death`: the minute after node 3 is killed | 64 | 240 | 341 | The longest request to a mount, in no measured task, took between 1 and 2.1 s. |
| `first-pass`, 1 MiB a task at 500 MiB/s | 1.75 | 11 | 26 | The disk cache kept all of it. |
| `second-pass` | 1.23 | 167 | 217 | Nothing was fetched again. We do not know why its p99 is 15 times the first's. |

## What got worse

None of these causes was isolated.

- **Runs of commits cost more CPU,** three times as much under `tar` and twice under a lock, and neither is faster for it. The cause is [the replicas' polling](../decisions/speed/staying-awake-through-a-streak.md),
  which was chosen on `commit`.
- **A lock's p99 doubled** in the two quiet runs.
- **`stream` read two fifths slower** in the two quiet runs, though the ranges overlap. The disk cache now writes what is read, and here all eight share one disk. [One mount's reads](../decisions/speed/data-lanes.md) raised the same suspicion.
- **Flat-out `shot` varies almost threefold,** and only its best run matches the 167 of [the benchmarks' build](an-older-build-beside-its-peers.md).

## The targets

MooseFS, 6737554 and 79df4b7 were not run again. Ratios to the first two use [the benchmarks](an-older-build-beside-its-peers.md#each-peer) and [an earlier timing](what-the-fixes-cost.md), so they are rough.
0.2.0 stands in for 79df4b7, since [the two timed alike](what-removing-the-causes-cost.md). A linked result is from that entry, and was not repeated here.

| The main job | Target | Result | |
|---|---|---|---|
| paced p50; p99, over a local directory's | 3×; 4× | 4.8 to 5.2×; 5.7 to 6.8× | missed |
| CPU for a paced task, over 6737554's | 0.4× | 0.83× | missed |
| flat out, over MooseFS | 15× | 3.8× (3.0 to 8.5) | missed |
| a user who owns nothing, in a container, over root | 1.15× | [1.0× with no container](../decisions/speed/the-roots-access-control-list.md) | not measured |
| a task after five idle minutes, over a steady one | 1.5× | | not measured |
| at 2 ms: a first task; the steady p99 | 400; 120 ms | 954; 395 ms, once each | missed |
| one mount's cold tiles | 3.3× | [1.6 to 2.5×](../decisions/speed/data-lanes.md) | missed |
| the disk cache: kept; fetched again | 95%; under 5% | 100%; 0%, once | met |
| fetched again after a restart | under 5% | | not measured |
| after any one death: p99 over the steady one; longest task | 3×; 2.5 s | 2.6× the outside generator's; 0.34 s | met for one victim, once |
| `python` and `publish`, beside MooseFS and 6737554 | ahead of both | 8.6× and 4.0× of 0.2.0 | not measured |
| open handles; images, a tailed log and listings | ahead of both | | not measured |
| appends | ahead of both | 5.2× MooseFS, but 0.68× the benchmarks' build | missed |

| Streams, commits and small files | Target | Result | |
|---|---|---|---|
| one mount, 32 threads: reads; writes | 5×; 5× | [2.8 to 4.3×; 3.4 to 3.5×](../decisions/speed/data-lanes.md) | missed |
| one stream: direct read; write | 2.3×; 3× | [1.1 to 1.4×; 2.1 to 2.7×](../decisions/speed/data-lanes.md) | missed |
| CPU for a GB: read; written | 0.65×; 0.7× | [0.9 to 1.7×; 1.1 to 1.3×](../decisions/speed/data-lanes.md) | missed |
| `stream` reads; writes; `render --fsync`, over MooseFS | 2× each | 0.45×; 0.63×; 0.90× | missed |
| one commit, over a bare one | 2.5× | [1.5 to 1.6×](../decisions/speed/staying-awake-through-a-streak.md) | met |
| appends; increments under a lock | 2.5×; 2× | 1.29×; 1.01× | missed |
| `tar x` | 2× as fast | 0.90× | missed |
| `cp -a`, `rsync -a` and `pip install` | 2× as fast | | not measured |
| creates a second in one directory | 10,000 | 4,169 | missed |
| small writes beside a mapping | no cliff | [gone](../decisions/speed/cliffs-for-small-writes.md), but for limits of cgroup v1 | met |
| small writes under `flock` | no cliff, or the reason | [it cannot go](../decisions/speed/cliffs-for-small-writes.md#under-a-lock-it-cannot-go) | the cliff stays |
| `baton cp -r`; `baton rm -r`, over `cp` and `rm` | 10× | 4.6×; 4.4×, once | missed |
