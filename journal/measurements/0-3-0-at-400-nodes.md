# 0.3.0 at 400 and 4,000 nodes

This was the page on scale until 0.4.0 had figures of its own. [Its questions and wrong guesses](the-farm-again.md) have their own entry.

The target is 400 nodes that store, and 3,600 more that only mount. BatonFS runs at that size, and comes back from a blackout unaided. **No run had a wrong answer, but most targets for speed were missed**,
and in one of the checker's two runs at 400 [calls on healthy nodes failed](#the-checker). The nodes shared 80 virtual machines, whose hosts were short of CPU.

Each figure is one run, of [build F on *packed*](#what-it-ran-on), unless it says otherwise.

## 400 nodes

| Target | Measured | |
|---|---|---|
| `shot` at 90 tasks a second from cold, with 0.4 of build O's p99 | 2.1 s, and 2.4 on G, against 1.8 and 1.4 | [**missed**](#shot) |
| The same within 1.5 times the p99 of eight nodes | three times; the median task takes 2.4 times as long | [**missed**](#shot) |
| 200,000 cold operations a second over 30 million files, and 20 GB/s of reads, at once | 107,000 and 10.8 GB/s, with queues growing | **missed**: the cores were 78% busy, and 8% stolen |
| Those operations alone | 174,000 | **missed**: each takes about 2.2 requests, and 1 ms of the daemons' CPU |
| Those reads alone | 20.9 GB/s, with a p99 of 31 ms on the median machine | **missed** on the slowest, which fell 26 s behind |
| A write to a scene that all nodes cache in 100 ms, beside a busy directory and a new scene | median 88 ms, and the slowest of 37 took 787; with no other load, 51 and 118 | **missed**: it waits for the slowest of 400 |
| 20,000 files a second in that directory | 1,900, and listing it took 14 s | **missed**: it has one leader, on one thread |
| A `close` in 5 ms, with 400 appenders | `open`, `write` and `close` take 83 ms, or 16 if nobody keeps the file open | **missed**: [each holder must be told](../decisions/speed/settling-a-shared-log.md) |
| An idle node in 40 MB | 49 MB, 16 threads and 1% of a core | **missed**: 31 MB is its code, which it locks in memory |
| A holder of 20,000 dirty files pauses: its files in 9.9 s, and others in 2.1 | 10.0 and 1.8 s on H; 10.1 and 3.4 on a starved machine | just missed |
| A second death during a rebuild: no failed task, and twice the p99 at most | [none failed, and the p99 was 1.9 s](#deaths) | met |
| An idle rebuild uses 70% of the links | [48 to 77%](../../docs/scale.md#rebuilds) on eight nodes of one machine | **missed**: the busiest target ends alone |
| A blackout after which 1% stay dead needs no operator | [whole after 155 s](#a-blackout) | met |

### `shot`

Each run measured 120 s after 40 s of warm-up, on a new cluster. Those at 400 are in the order in which they ran, on the same machines.

| Nodes | Build | Median ms | p99 | The median machine's p99 | GB fetched | The daemons' CPU, s |
|---|---|---|---|---|---|---|
| 8, five times, on *alike* | F | 171 to 181 | 582 to 819 | 405 to 647 | 2 | 86 |
| 400 | F | 426 | 2,064 | 864 | 533 | 6,519 |
| 400 | O | 504 | 1,843 | 1,044 | 94 | 3,329 |
| 400 | G | 424 | 2,425 | 1,155 | 495 | 6,241 |
| 400 | G, with prefetch off | 692 | 2,933 | 2,523 | 93 | 4,031 |
| 400 | O | 451 | 1,425 | 930 | 94 | 3,217 |

So the median task is a tenth quicker than on build O, the p99 is worse, and a job's first minutes cost twice the CPU and five times the traffic. That traffic is [prefetch](../../docs/data-path.md#prefetch), without which tasks were slower.
The slowest machines decide a p99, and in each run at 400 the host took 20 to 62% of the worst one's time.

### Deaths

Three nodes fell silent under `shot`, in the cluster of 30 million files. The rebuild was capped, and had 459 MB to go at the second death.

| Tasks due in the minute after the death of | Median ms | p99 | Longest | Failed |
|---|---|---|---|---|
| the leader of the frames' directory | 459 | 2,441 | 4,052 | 0 |
| a node that shared data with it | 360 | 1,942 | 4,582 | 0 |
| the council's leader | 360 | 2,671 | 4,845 | 0 |

Once they were back, `baton fsck --quick` found all well, in 100 s and 107 MiB. On *few*, the tasks were no slower during a rebuild than before it.

### The checker

It ran on five nodes of one machine, while all 400 ran `shot`. One of the five was killed, one wiped and one paused, and two leaders died elsewhere. [The verdicts](../../docs/results/scale-checks.txt):

| Build | CPU stolen from its machine | Calls | Wrong answers | Calls on healthy nodes that failed, or took over 30 s |
|---|---|---|---|---|
| F | 57% | 750,130 | 0 | **57**: see *K24* in the [known issues](../../docs/known-issues.md#errors-and-waits), and [a stall after a pause](../bugs/fencing-and-locks/after-a-pause-fenced-files-were-refreshed.md) that has been fixed |
| H | 6% | 584,553 | 0 | 0; one rename took 4.9 s, against a target of 4 |

Those shares are from before either run, and the second machine was chosen for being quiet. The run on the starved one has not been repeated.

### A blackout

On build H every machine lost its power, and its unsynced writes, while all mounts were saving files. Four nodes stayed dead, and one of those had led the council. Five more had been lost 80 s before, and rebuilt.
The others had mounted after 64 s, and `status` said safe after 149. By 155 s they had read back all the 1.7 million files that they had saved. Two of those minutes are [waits for the missing](../bugs/storage/o10-a-blackout-with-one-machine-away.md).

## 4,000 nodes

On build G, 45 [transient mounts](../../docs/deployment.md#machines-that-come-and-go) joined on each machine, which took about a minute in all.

| Target | Measured | |
|---|---|---|
| One joins and one leaves each second | 190 did so, under `shot`. The slowest took 11 s to join and 1.1 s to leave | met |
| Meanwhile `shot`'s p99 is within twice that of the quiet 400 | 6.0 s against 2.4, and a median of 877 ms against 424 | **missed**: the machines had half as much work again. Each coming and going reaches every mount and shard |
| A recall from all in 100 ms | the median write took 48 ms with 400 holders, 91 with 1,200 and 247 with 4,000 | **missed**: one leader calls them all |

Only the 400 ran `shot`. Not run: that job or a large new scene on the 3,600, and mounts that are killed instead of leaving.

## Many files

A billion files would be 2.5 million on each of 400 shards. So five nodes, on machines of six cores, were given 12.5 million files of 64 to 511 bytes. Those took 12 GiB on each disk.

| Target | Measured | |
|---|---|---|
| Failover in 4 s | the longest call took 2.0, 2.1 and 1.8 s, as three nodes fell silent in turn | met |
| `fsck` in bounded memory | 92 MiB and 210 s, with `--quick`. These files have no chunks, for each of which it holds 41 bytes | met for names |
| Memory within the settings, which add up to 0.9 GB | 0.34 GB after a restart; 1.1 GB after 150 s of lookups flat out; 1.6 GB on nodes that had written the files | **missed**, once a mount has reached `cached_files` |

At 2,500 a second the median lookup took 2.8 ms, against 1.9 with a million files. At 400 nodes and 30 million files, the median node had 1.1 GB and the largest 2.2.

## What it ran on

All were virtual machines (AMD EPYC, where we looked) with Linux 7.3 or 6.18, 4 GiB for each core, and one virtual disk. Their network is a tunnel that uses their own cores, and carries about 430 MB/s for each.
**Their hosts took 6 to 69% of the CPU time that they wanted, and 18% from the median one**, so runs differ widely. TLS was on, settings were the defaults, and the load ran as root on the same cores.

| Machines | |
|---|---|
| *packed* | 80 of five cores, with five nodes on each |
| *alike* | eight of those, running five clusters at once, each with a node on every machine |
| *few* | the same eight, with one node on each |

| Build | Its commit |
|---|---|
| O | "Record a read that gave ESTALE in the last run of the tests", from before [the bug fixes](what-the-fixes-cost.md) |
| F | "Record the last checks of 0.3.0, and a seed that fails" |
| G | "Start the onlooker only when a user first asks" |
| H | "Take no page of an unmapped file for lost unless it is dirty (K24)" |

F, G and H are steps towards 0.3.0, in that order. [The journal](the-farm-again.md#before-the-fixes) has builds A to E, which also ran 1,040 storage nodes.

## Running it

Run [scripts/farm](../../scripts/farm) on every machine at once, with the same options but for `--host`. It needs only Python and `baton`.

    farm="scripts/farm /var/tmp/farm" shot="--fsync --rate 90 --threads 2"
    $farm up --baton ./baton --first render01 --host $(hostname) --machines 80 --nodes-each 5 --token $TOKEN
    $farm bench shot $shot --warmup 40 --seconds 120
    $farm appenders --threads 1 --rate 90 --warmup 5 --seconds 8
    $farm bench --lane 1 scene --threads 1 --warmup 10 --seconds 33 &
    $farm bench --lane 2 storm --threads 1 --warmup 8 --seconds 37 &
    $farm bench hotdir --threads 1 --warmup 2 --seconds 30; wait
    $farm check $shot --warmup 15
    $farm bench cold --dir tree --scale 30 --threads 16 --seed 2 --rate 200000 --warmup 10 --seconds 10
    $farm bench --lane 1 skewed --rate 57000 --warmup 25 --seconds 25 &
    $farm bench cold --dir tree --scale 30 --threads 16 --seed 3 --rate 200000 --warmup 30 --seconds 25; wait
    $farm deaths $shot --warmup 40 && $farm start

    $farm guests 45
    $farm bench --guests storm --scale 0.001 --threads 1 --warmup 5 --seconds 20
    $farm visitors 190 & $farm bench shot $shot --warmup 40 --seconds 120; wait

    $farm before-blackout /elsewhere/ledger      # then cut the power
    $farm after-blackout /elsewhere/ledger 4
    $farm down

Each of those three groups had a new cluster. For *alike*, start five at once, each with its own directory, `--port` and `--seed`, and give `shot` `--rate 1.8`. *Few* ran `rebuild 1024` with options for `shot`.
The five nodes ran `cold --scale 12.5`; for a failover, one machine had `--victim 0` and a `--fault` that stops its node for 9 s.

[results/scale.jsonl](../../docs/results/scale.jsonl) has every build's reports. Each byte read was checked, and so was freshness: the publisher tells the other machines of each version, and a read that starts after that must see it.
