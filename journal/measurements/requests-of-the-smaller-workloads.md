# Where the requests of the smaller workloads go

**Problem.** With lifetimes back, `python`, `publish`, `image`, `tail` and `listing` were still slower than they had once been.
A throw-away build counted one mount's requests by kind. There were five nodes and three busy mounts on four loaded cores, so trust the counts and not the times.

| Workload | A task's requests | Floor |
|---|---|---|
| `python` | 100 each of `OPEN`, `IOCTL`, `FLUSH` and `RELEASE`; 60 `READDIRPLUS`; **450 to 650 `GETATTR` of directories**; no miss, since Python lists each directory | the opens, and the listings |
| `publish` | 16 each of `OPEN`, `FLUSH` and `RELEASE`; **24 `GETATTR` of directories**, and 6 of files | the opens |
| `listing` | one `GETATTR` of the directory for each file, and one `GETATTR` or `LOOKUP` of the file | the listing |
| `image` | 520 `WRITE`, a quarter of its time; three commits | the same |
| `tail` | one commit, and two queries by the reader: for the size, and then for the bytes | one query |

Two changes, both in `fuse-coherence/src/attributes.rs`:

| Cause | Change | Requests a task, without `RELEASE` and `IOCTL` |
|---|---|---|
| A directory that changed five times a second never got past the 500 ms in which it may have no lifetime. | 128 requests end that time. | `publish`: 72-78 before, and 45 after. Tasks a second: 614-726 before, and 800-874 after. |
| A listing masks its directory's `atime`, so the next `stat` asks, and that reply undoes the lifetime. It could be fetched only once in 100 ms. | Fetches back off exponentially. | `python`: 744-877 before, and 338-349 after. The floor is about 290. |

**What lost.** With 32 requests in place of 128, `publish` had no more to gain. A directory that changed every 10 ms got lifetimes too:
`listing` was a seventh quicker at the median, but its writer's creates went from 3.4-4.0 ms to 4.1-6.2, since each recall had a lifetime to end.

**What is left.**

- The p99 of `publish` is the first task after each release. The files' tokens do not come with the page, probably because their writer has not yet reported that it has caught up. So it asks for 16, one by one.
- `ls -l` of a large directory pays a request for each file, since only replies to our own threads give lifetimes.
- The reader in `tail` has no token, so it may not keep the bytes that came with the size.

## Publishes beside `shot`, flat out

On eight nodes of a quiet machine, a publish took 166 ms at the median and 1.6 s at p99. We guessed that recalls were waiting lifetimes out. Five nodes on four loaded cores did not bear that out.
A publish took 143 ms, and 356 at worst. Recalls averaged 1 ms or less, and no request, recall or commit took 150 ms. The 1.6 s is not explained.

- A reader takes the publisher's write token, so a texture is written through, with a chunk and a commit for each 64 KiB.
- A task makes about 250 `GETATTR`s of files, most of them for lifetimes that had been undone. Probably each `READ` masks `atime`, and the next `stat` asks.
