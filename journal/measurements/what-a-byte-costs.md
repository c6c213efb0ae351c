# What a byte costs

**Method.** A quiet virtual machine: 32 cores of an EPYC without AVX-512, Linux 6.18, and loopback. Five stores shared a disk that took 600 to 1,800 MB/s from `dd` in the same runs. The reader was a workstation with no prefetch,
and no disk cache unless a row says so. Its kernel's pages were dropped before each row, and every page was checked. The stores had the data in memory. CPU is the program's, its daemon's and the other daemons', in that order.
"Before" is the commit "Stop telling writers of pages that died with another node".

## Tiles and faults

| Before; 768 MiB, two runs | A second | CPU, µs |
|---|---|---|
| a cold tile of 64 KiB, one thread | 3,171; 2,982 | 47 + 171 + 120; 54 + 179 + 169 |
| eight threads | 9,175; 10,589 | 53 + 186 + 102; 56 + 162 + 98 |
| 32 threads | 23,959; 24,285 | 55 + 127 + 70; 57 + 122 + 71 |
| a cold mapped fault, which reads 128 KiB | 2,416; 2,958 | 58 + 252 + 265; 54 + 189 + 206 |
| a tile from the daemon's own memory (256 MiB, three runs) | 7,524 to 7,966 | 50 + 63 + 16 |

The rows with one thread are short, so the idle daemons' own work is a large part of their last figure.

**The target of 120 µs a tile is out of reach here.** A tile that needs no network, cipher or checksum costs the program and its daemon 113. Most of that is the kernel's: sixteen pages to allocate, clear and index,
the reply's pin and copy of each, and two wake-ups. A lone cold tile makes seven system calls on the mount and four on the store, and one round trip, so there is none of those to remove but one empty read.
Not clearing buffers took about 3 µs from the store's profile, which does not show end to end. [AWS-LC](../decisions/speed/the-cost-of-tls.md) takes 8 where there is AVX-512.

| Hand-offs; 1 GiB, two runs | Eight threads: a second | The daemon's µs | 32 threads: a second | The daemon's µs |
|---|---|---|---|---|
| as before | 9,203; 9,319 | 194; 186 | 25,598; 22,339 | 130; 137 |
| no connection is lent | 9,241; 9,158 | 149; 155 | 12,932; 13,153 | 128; 127 |
| **no reply is copied apart** | 9,997; 9,169 | 137; 148 | 14,582; 13,984 | 114; 115 |
| neither | 8,459; 8,181 | 119; 125 | 11,121; 10,704 | 95; 97 |
| workers poll for 100 µs | 10,375; 9,958 | 191; 191 | 23,866; 22,935 | 138; 137 |

So eight readers gain nothing from the copiers, and pay 47 µs a tile for them. Tiles now go to a copier only when more than eight reads are unanswered. That rule was not timed itself, only its two sides.

**The disk cache adds 120 µs to a cold tile,** in the background: on another machine, 66 to write 17 scattered pages into ext4 and 43 to start their write-back. A tile from there costs 36 + 49. Appending tiles
to a log would cost a fraction of that, but needs an index of pieces in place of chunks. It was not built, and is the largest cost of a tile that is ours to remove.

## Streams

| One stream of 256 MiB, three runs | Before: MB/s | CPU seconds a GB | After: MB/s | CPU seconds a GB |
|---|---|---|---|---|
| written and synced | 692; 686; 535 | 7.7; 7.5; 8.7 | 664; 660; 578 | 7.6; 6.8; 7.4 |
| read cold | 803; 764; 542 | 4.0; 3.7; 4.3 | 787; 760; 666 | 4.0; 3.9; 4.3 |
| read from the disk cache, after a restart | 1,115; 1,144; 1,060 | 2.8; 2.6; 2.8 | 1,242; 1,195; 1,209 | 2.0; 2.1; 1.9 |
| read from the daemon's own memory | 1,159; 1,273; 1,195 | 1.4; 1.3; 1.4 | 1,274; 1,197; 1,167 | 1.2; 1.3; 1.3 |

So short a stream spends much on touching new buffers: one of 512 MiB from tmpfs was read for 3.7 s a GB, and for 2.5 with `O_DIRECT`, at 1,200 MB/s.

**One stream cannot reach 2,000 MB/s while the kernel reads ahead by 128 KiB,** since it gets 1,200 from the daemon's memory. With `read_ahead_kb` at 1,024 that was 1,336 to 1,905, but a mapped fault
then reads a MiB, and took six times as long. The kernel has one setting for both. With `O_DIRECT`, from memory, a stream got about 2,100, since each MiB is one reply that one thread copies.

## Would chunks that are encrypted once close the gap?

Not by themselves. The writer would encrypt each block once, stores would keep it so and send it with `sendfile`, and the reader would decrypt it into place. This is a profile of the present code on a busy machine
with AVX-512, for 768 MiB, in CPU seconds a GB.

| | All | What that design removes | Left | Target |
|---|---|---|---|---|
| cold read | 2.8, or 2.1 at a quieter moment | the store's cipher, checksum and three copies, and two of the reader's copies: about 0.4 | 1.7 to 2.4 | 1.7 |
| write | 7.1, of which 1.4 is the first touch of a virtual machine's memory | two of three encryptions, three decryptions and rustls's copies: about 0.9 | 4.8, without that touch | 3.0 |

An earlier probe of that design agrees: reads went from 2.54 to 1.88, and writes from 4.96 to 4.05. So it might just meet the target for reads on the newest processors, and would miss that for writes.
It would take about 30 µs from a tile's 250. The rest is the page cache at both ends, TCP, and wake-ups. It needs a new stored format, keys that outlive nodes, and connections outside TLS, so
its case is encryption at rest, and not speed.
