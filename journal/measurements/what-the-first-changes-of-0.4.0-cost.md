# What the first changes of 0.4.0 cost

0.3.1's fixes [slowed appends by a third](what-the-fixes-of-0.3.1-cost.md). So 0.4.0 was timed against 0.3.1 (the commit "Name the mended hang in the changelog") twice: with its fixes alone, and then with its changes for speed.
The tables have every run, in order. No run had a wrong answer or an error. CPU is that of all the daemons. No change was timed by itself here.

## The fixes alone

At "Walk a link's ancestors even if no shard seems to be counting".

| | 0.3.1 | With the fixes |
|---|---|---|
| paced `shot`, another user, p50 ms | 4,127; 4,362; 3,590 | 3,926; 4,127; 3,523 |
| paced `shot`, another user, p99 ms | 4,899; 5,838; 4,194 | 4,496; 4,899; 4,127 |
| paced `shot`, another user, CPU ms a task | 2,247; 2,156; 2,031 | 2,159; 2,214; 1,966 |
| paced `shot`, the owner, p50 ms | 87.0; 78.6; 68.2 | 65.5; 68.2; 68.2 |
| paced `shot`, the owner, p99 ms | 182; 110; 93.3 | 93.3; 97.5; 104 |
| paced `shot`, the owner, CPU ms a task | 272; 196; 171 | 166; 170; 178 |
| `append`, per second | 2,199; 2,392; 2,320 | 2,350; 2,223; 2,210 |
| its CPU, ms each | 3.61; 3.38; 3.45 | 3.37; 3.56; 3.60 |
| `locks`, per second | 690; 776; 678 | 693; 677; 621 |
| its CPU, ms each | 8.26; 6.90; 7.37 | 8.10; 8.05; 8.04 |
| `tar x` of 1,000 files, p50 ms | 5,997; 5,926; 5,538 | 5,865; 6,291; 5,833 |
| storing 1 MiB through a mapping, p50 ms | 18.3; 17.4; 16.9 | 19.0; 18.6; 18.0 |
| storing 64 MiB through a mapping, ms | 454; 360; 323 | 425; 396; 465 |
| the processors' wait for the host in the whole run, s | 3; 39; 1 | 1; 3; 1 |

The main job is no slower. Storing 1 MiB through a mapping took about 1 ms, or 6%, longer in every pair. The other medians are at most 4% worse, but for the CPU of `locks` (9%) and the large mapping (18%), and all ranges overlap.

## With the changes for speed

At "Enter fenced handles in the ledger as the session ends". The changes that refused faults and shed pages for lack of room had been taken out by then.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| paced `shot`, another user, p50 ms | 4,060; 4,127; 3,590 | 3,859; 4,060; 3,523 |
| paced `shot`, another user, p99 ms | 4,899; 4,765; 4,496 | 4,362; 5,973; 4,127 |
| paced `shot`, another user, CPU ms a task | 2,244; 2,230; 1,996 | 2,104; 2,211; 1,957 |
| paced `shot`, the owner, p50 ms | 84.9; 70.3; 62.4 | 65.5; 68.2; 61.3 |
| paced `shot`, the owner, p99 ms | 187; 114; 93.3 | 123; 102; 91.2 |
| paced `shot`, the owner, CPU ms a task | 283; 178; 162 | 173; 184; 159 |
| `shot --fsync`, flat out, tasks/s | 59.9; 62.9; 52.4 | 152; 158; 139 |
| its p99, ms | 696; 730; 763 | 273; 323; 382 |
| its CPU, ms a task | 106; 76.7; 90.8 | 64.3; 59.2; 64.4 |
| `render --fsync`, tasks/s | 113; 146; 106 | 113; 116; 109 |
| its p99, ms | 579; 440; 491 | 424; 390; 466 |
| its CPU, ms a task | 62.4; 61.7; 74.6 | 66.7; 64.5; 73.9 |
| `append`, per second | 2,354; 2,191; 2,186 | 2,474; 2,640; 2,270 |
| its p99, ms | 21.8; 20.7; 20.2 | 17.6; 16.4; 21.8 |
| its CPU, ms each | 3.40; 3.60; 3.60 | 2.11; 1.99; 2.31 |
| `locks`, per second | 717; 643; 655 | 631; 734; 585 |
| its p99, ms | 58.2; 80.7; 72.4 | 70.3; 62.4; 121 |
| its CPU, ms each | 7.86; 8.42; 8.26 | 4.23; 3.79; 4.40 |
| `hotdir`, creates/s | 4,146; 3,828; 4,221 | 3,950; 4,421; 3,935 |
| its p99, ms | 25.4; 23.3; 23.3 | 27.5; 18.6; 22.8 |
| its CPU, ms each | 1.82; 1.92; 1.81 | 1.56; 1.41; 1.53 |
| `tar x` of 1,000 files, ms | 5,897; 6,492; 5,747 | 6,063; 5,058; 7,127 |
| `cold`, 30,000 files, tasks/s | 21,385; 26,361; 31,137 | 25,112; 31,199; 13,204 |
| its p99, ms | 8.9; 6.5; 5.6 | 6.9; 5.3; 16.1 |
| storing 1 MiB through a mapping, p50 ms | 17.0; 17.8; 17.1 | 18.6; 14.1; 20.7 |
| storing 64 MiB through a mapping, ms | 396; 407; 333 | 338; 305; 394 |
| `stream`, write MB/s | 759; 652; 727 | 665; 756; 544 |
| `stream`, read MB/s | 3,050; 2,795; 2,807 | 2,951; 3,141; 1,498 |
| its CPU, ms for each MiB | 6.83; 6.85; 6.37 | 6.76; 6.00; 8.47 |
| the processors' wait for the host in the whole run, s | 28; 19; 3 | 26; 6; 93 |

| In a local directory | p50 ms | p99 ms |
|---|---|---|
| paced `shot`, another user | 10.1; 11.1; 9.8 | 13.7; 14.2; 16.0 |
| paced `shot`, the owner | 10.4; 10.6; 12.7 | 14.0; 14.1; 15.2 |

- **The paced main job is unchanged,** for the owner and for another user, who still waits about 60 times as long.
- **Flat out, `shot` is 2.5 times as fast,** in every pair, with 29% less CPU a task. But this row measures seconds 5 to 12 of a fresh cluster, and 0.3.1 reached 115 to 153 tasks a second in [runs of 25 s](what-the-fixes-of-0.3.1-cost.md#with-the-last-fixes). So the gain may be a quicker start only. No longer run was made.
- **CPU falls by 41% for `append`, 49% for `locks` and 16% for `hotdir`,** with ranges apart. Appends are 13% faster, and faster in every pair, but the ranges overlap.
- **`locks` is 4% slower by the medians,** and 11 to 12% slower in two pairs of three; in the other it is 14% faster. "Stop polling through a streak of commits" was expected to cost it something. These runs neither show that nor rule it out.
- The rest is within the noise. The new build's third run was its slowest in every workload from `render` on. The host was busiest in that run, which probably explains it.

## The method

Each comparison had a virtual machine of its own, which ran nothing else: 32 cores (AMD EPYC), 128 GiB, Linux 6.18, one virtual disk and loopback for a network. Its host was shared.
The builds took turns, three times each, 0.3.1 first, with no warm-up round. A run went through its rows in the order below, and each row had a fresh cluster with default settings. As root:

    cargo build --release --locked -p baton
    baton dev up /tmp/farm --nodes 8 --mounts 8     # 9 mounts for tar
    ...                                             # one row
    baton dev down /tmp/farm && rm -rf --one-file-system /tmp/farm

`tar` and `cold` came from 0.3.1's `baton bench`, and the mappings from the program below. The other rows came from the [benchmarks'](../../docs/benchmarks.md#how-it-was-measured) outside load generator, which is not in this repository.
These commands are the nearest that `baton bench` has, so their figures may differ, and the last column says how the outside generator's rows were sized. `M` is `/tmp/farm/mnt/{0..7}`.

| Row | Command | As it was run |
|---|---|---|
| paced `shot`, another user | `baton bench shot --fsync --rate 4 --warmup 10 --seconds 30 --user 65534 M` | 2,000 cold files, none read twice. The user had no namespaces of its own |
| paced `shot`, the owner | the same without `--user` | 2,000 cold files |
| in a local directory | the same with `--warmup 2 --seconds 10`, naming one directory eight times | 40 tasks, so the p99 is the worst. The two users took turns |
| `shot`, flat out | `baton bench shot --fsync --warmup 5 --seconds 7 M` | 8,000 cold files, none read twice |
| `render` | `baton bench render --fsync --warmup 3 --seconds 5 M` | |
| `append`, `locks` | `baton bench append --warmup 0 --seconds 5 M`, and likewise | |
| `hotdir` | `baton bench hotdir --scale 0.2 --warmup 0 --seconds 5 M` | 10,000 entries, and nobody listed them |
| `tar` | `baton bench tar --threads 1 --warmup 0 --seconds 8 /tmp/farm/mnt/8` | This command, so two tasks. The second comparison had `--seconds 4`, so one |
| `cold` | `baton bench cold --scale 0.03 --warmup 0 --seconds 4 M` | This command. So small a tree fits the leaders' caches |
| mappings | `python3 map.py /tmp/farm/mnt/0 /tmp/farm/mnt/1` | This command |
| `stream` | `baton bench write --threads 1 --scale 0.03 --fsync M`, and `read` | 128 MiB written and synced on each mount, then read on the next: too short to meet [the disk's slowing](../decisions/speed/stalled-streams.md) |

No workload of `baton bench` stores into a mapping, so this is `map.py`:

```python
import json, mmap, os, sys, time
here, there = sys.argv[1:]
def store(name, size):
    data = os.urandom(size)
    start = time.monotonic()
    with open(f"{here}/{name}", "w+b") as file:
        file.truncate(size)
        with mmap.mmap(file.fileno(), size) as pages:
            pages[:] = data
            pages.flush()
    took = (time.monotonic() - start) * 1e3
    return took, open(f"{there}/{name}", "rb").read() != data
small = sorted(store(n, 1 << 20) for n in range(21))
large = store("large", 64 << 20)
print(json.dumps(dict(p50_ms=small[10][0], big_ms=large[0], wrong=sum(bad for _, bad in [*small, large]))))
```
