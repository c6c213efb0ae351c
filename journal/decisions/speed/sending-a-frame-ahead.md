# Sending a frame while it is written

**Problem.** Writing 1 MiB in calls of 64 KiB and syncing it takes 6 ms, and the target is 3.5. Nothing leaves the mount before the `fsync`.

**Method.** A quiet virtual machine: 32 cores of an EPYC without AVX-512, Linux 6.18, five stores on one disk, and loopback. Medians of 30 to 100 frames, with a few ms between them.
The variants were switches in one build, and took turns. The `open` before each frame, which is a commit of 1.3 ms, is left out.

## Where the time goes

| Before any change, from a workstation, ms | The writes | `fsync` | `fsync`, on tmpfs |
|---|---|---|---|
| 4 KiB, which is only a commit | 0.05 | 0.9 | |
| 20 KiB: a chunk, its sync and a commit | 0.06 | 2.0 | 1.4 |
| 256 KiB | 0.2 | 3.4 | 2.9 |
| 1 MiB | 0.8 | 5.2, 5.7 | 5.0 |

Three threads that each append 1 MiB and sync it take 1.4 ms on the bare disk. So the disk is not the limit, as we had thought: on tmpfs the frame is nearly as slow.
The fixed steps and the program's writes come to 2.8 ms, and moving the bytes to 3.5 more. That is 7 ms of CPU in some twenty passes, most of them over memory that another core touched last.
**To meet the target, the bytes would have to cost 0.7 ms.**

## Drafts

At each 256 KiB the mount sent the blocks so far to a trio's stores, which kept them in memory. A block's checksum covers the chunk's length, so the checksums followed at the `fsync`,
with any block that had been rewritten. A store that lacked a block was sent the whole image. The commit is "Send a chunk's blocks to its stores while the program still writes", and the next removes it.

| From a storage node, on the disk; three runs, ms | The writes | `fsync` | Both |
|---|---|---|---|
| before any change | 0.84, 0.86, 0.77 | 5.2, 5.4, 5.2 | 6.1, 6.3, 6.0 |
| no drafts | 0.79, 0.96, 0.82 | 5.0, 5.3, 5.7 | 5.9, 6.3, 6.7 |
| drafts | 3.3, 2.7, 3.2 | 4.8, 4.0, 4.7 | 8.2, 6.4, 7.8 |
| drafts, and the mount leaves the idle class before it wakes a worker | 3.0, 2.7, 2.9 | 4.6, 3.9, 4.0 | 7.5, 6.7, 7.0 |
| drafts, and it never [stands aside](standing-aside.md) | 2.3, 2.8, 2.2 | 4.4, 4.1, 4.0 | 6.7, 6.9, 6.2 |
| drafts at each 128 KiB | 3.2, 3.4, 2.9 | 4.2, 4.1, 4.0 | 7.3, 7.4, 6.9 |

**Drafts lost.** The `fsync` gains about 1.2 ms, and the writes lose 2. Each step cost the program half a millisecond, about what sending and receiving it costs, so that work seems to have run on the
program's CPU and not beside it. We blamed the idle class, which draws waking threads to that CPU, and were mostly wrong. Our next guess, not confirmed, is that the scheduler does not count a halted virtual CPU as available.

A renderer that compresses as it writes has pauses to hide the work in, and might gain the 1.2 ms. We did not time one, and would not add two messages and a second way to store a chunk on a guess.

## What else was tried

| Change | Result |
|---|---|
| Start the write-back at each 256 KiB | On the bare disk 1.6 ms against 1.4, with a third more CPU. Nothing end to end. |
| Direct I/O for a frame | On the bare disk 1.7 ms against 1.4. Nothing end to end, so it [begins at 2 MiB](direct-io-at-the-stores.md). |
| Space from `fallocate` | 1.2 ms against 1.4 on the bare disk. Not built. |
| Unpin at `fsync`, wake all three workers at once, and encrypt 64 KiB at a time | 5.7, 5.6 and 5.7 ms on the disk, but no gain on tmpfs, nor from the first two by themselves. Left out. |

## What is left

Only two things would gain a millisecond or more, and neither was built.

- **Commit while the stores sync.** It would save about 0.9 ms here, and a round trip on a real network. But the log would then name a chunk that may never become durable. Readers would have to wait for
  a second message, and a new leader would have to ask the stores how each such commit ended.
- **[Chunks that are encrypted once](../../measurements/what-a-byte-costs.md#would-chunks-that-are-encrypted-once-close-the-gap).**
