# Bulk data on worker threads

**Problem.** One thread encrypted, checksummed and copied all of a mount's data. It spent 2.1 s on a GB read and 2.3 s on a GB written, so
32 callers got no more than one did.

**Floor.** A written byte is copied out of the kernel, checksummed, encrypted and sent three times, and then received, decrypted, verified and written
three times: about 3 s of CPU for a GB over loopback. A read takes about 1.2. Only reading the FUSE requests must be on the mount's thread: 0.2 s and 0.03.

## Options

| Option | Verdict |
|---|---|
| Threads that own the connections between mounts and stores | A prototype tripled both rates. But every lone tile paid for two hand-offs, the threads never ended, and closing and backlogs needed a second implementation. |
| **Lend a connection to a worker while it has bulk** (`os/src/net/lane.rs`) | Chosen. The worker polls with the role's waker and leaves when the socket would block. One piece of code frames and encrypts on either thread, and the wire is unchanged. |
| rustls's unbuffered interface, or kernel TLS | Not built. The kernels that we test on have no TLS. |
| AWS-LC in place of ring ("Encrypt with AWS-LC in place of ring", undone by "Go back to ring") | With AVX-512 its cipher runs at 22 GB/s against 9, which was lost in the noise end to end. On an EPYC without, a profile showed it falling back to AES-NI, while ring has VAES code for AVX2. It costs 1.5 MB in each process, and a minute of building. |
| CUBIC in place of BBR | No difference in rates beyond the spread. |

## What each change gained

Development builds on four cores that were busy with other work, with the data in memory, one run each. Only the CPU figures and byte counts mean anything, and CPU varied by a third between runs.

| Change, on top of those above it | Before | After |
|---|---|---|
| Lanes, and checksums on workers: the mount's thread, s/GB written; read; in tiles | 3.0; 1.3; 2.5 | 0.67; 0.38; 1.4 |
| xxh3 with AVX2 chosen at run time, alone in a loop, GB/s | 26 | 43 |
| Read-ahead shared among streams: bytes fetched for each read by 32 streams of 64 MiB (on the quiet machine below) | 1.8 | 1.1 to 1.2 |
| A pool of large buffers, with the C library told to keep none: a store's anonymous memory 14 s after a write, MB | 19 | 8 |

We could not separate from the noise what these gain in speed by themselves: the pool, copying tiles on other threads, asking again for read-ahead that was refused, and the limit
on writes that follows the rate. That last rests on a calculation: a chunk takes 15 to 20 ms, so 24 MiB in flight allow 1.2 to 1.6 GB/s.

## On a quiet machine

32 cores of an EPYC without AVX-512, Linux 6.18, release builds, eight stores and a workstation, 2 GiB on tmpfs, three alternating runs of `baton bench`. This was the version
with AWS-LC, the fixed limit on writes, and the first rule for lending.

| | 0.2.0, MiB/s | This, MiB/s | All daemons, s/GB: 0.2.0 | This |
|---|---|---|---|---|
| `read`, 32 threads | 162, 435, 460 | 1,824, 2,060, 1,980 | 5.2 to 10 | 4.1 to 4.4 |
| `read`, one thread, `O_DIRECT` | 773, 805, 858 | 812, 875, 954 | 2.5 to 2.7 | 3.4 to 3.9 |
| `write`, 32 threads | 365, 418, 422 | 1,014, 1,292, 942 | 7.0 to 8.3 | 9.8 to 12 |
| `write`, one thread | 367, 388 | 870, 987, 869 | 6.6 to 7.0 | 8.6 to 9.8 |

On its disk, in one run of 1 GiB, writes went from 360 to 627 MiB/s and reads from 424 to 1,626.

The final version, on such a machine, with 1 GiB (0.4 for tiles). It has other changes too, among them cheaper commits and a disk cache that keeps more.
We suspect that cache's writes of the slower reads, since the reader's daemon went from 1.8 to 3.2 s/GB, but have not shown it.

| | 0.2.0 | This | All daemons, s/GB: 0.2.0 | This |
|---|---|---|---|---|
| `read`, 32 threads, MiB/s | 408, 373 | 1,153, 1,594 | 5.0, 6.2 | 6.1, 5.6 |
| `read`, one thread, `O_DIRECT` | 827, 664 | 927, 910 | 2.6, 3.3 | 4.3, 4.5 |
| `write`, 32 threads | 383, 299 | 1,297, 1,047 | 7.7, 9.9 | 9.7, 11 |
| `write`, one thread | 358, 299 | 960, 628 | 7.5, 8.6 | 8.0, 10 |
| `tiles` a second, 32 threads | 8,033, 5,495 | 12,792, 13,842 | 5.1, 6.8 | 7.8, 7.1 |
| A lone cold tile, median ms | 0.50, 0.62, 0.59 | 0.46, 0.58, 0.55 | | |
| Write and `fsync` of 1 MiB, median ms | 5.9, 6.6, 6.8 | 5.2, 6.3, 5.4 | | |
| The same of 4 MiB | 16, 20, 20 | 14, 18, 14 | | |

So the CPU is three times its floor for writes, and nearly five times for reads.

## Wrong guesses

- **That moving work costs nothing.** Writes took more CPU than before. The first rule lent any connection that had waited for another, on stores too, which had time to spare. And it
  left one stream on the mount's thread. The rule now goes by role and rate (`os/src/net/load.rs`).
- **That the faster checksum would be faster in every build.** With its assertions it ran at 7 GB/s, so the development profile turns them off.
- **That the `fsync` of a frame at 2 ms round trips was slow for the same reason.** With bare sockets, a connection's first MiB took 11 to 20 ms, and later ones 3 to 5. That is TCP's slow start.

## What is left

Each `WRITE` is still copied twice on the mount's thread. Where the kernel reads ahead in requests of 128 KiB, we take their number to be what fills that thread at about 2 GB/s on the machine above.
