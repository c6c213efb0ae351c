# Right guesses earn prefetch

**Problem.** [At 400 machines](../../measurements/where-the-time-goes.md) a task's 200 tiles took 606 ms, in its mount's 10th to 22nd task, while the machines were 69% idle.

## What the farm's report shows

| For each task | 8 machines | 400, prefetch unbounded | 400, [earned by misses](prefetch-earns-its-bytes.md) |
|---|---|---|---|
| read by the kernel, in tiles of 64 KiB; the cold files are 10 of them | 23 | 48 | 59 |
| requests to shards | 23 | 44 | 51 |
| MB fetched | 6 | 77 | 26 |
| new connections | 0.07 | 0.5 | 1.1 |
| the tiles, ms | 38 | 465 | 606 |
| a round of the publisher, ms | 63 | 901 | 1,163 |

- **A miss needs nothing but its store.** Tokens and extents come with the directory's page, and connections are open by the tenth task. We had expected to find round trips to remove there.
- **Bytes are dear there.** Between the two runs at 400, each further MB cost a machine 14 ms of CPU, most of it in its tunnel.
- **At 64 machines** the tiles took 264 ms, with as many reads and only 28 requests to shards. So a miss costs about 4 ms, and 400 machines add waits to that.
- **Only misses earned,** so prefetch starved as it succeeded. A popular file's new version waited for the same credit, which always ran out, so each task missed the four republished textures again.
- **Misses are not all of it.** Three times the traffic saved 11 reads and a quarter of the time. The publisher was in the middle of a round for most of each run, and a fifth of all tiles are of its files. So readers probably waited for its recalls of 400 holders. That was not traced.

## How much, and in what order

A model of one mount, in which fetching takes no time, with an advance of 41 MB. Each cell is the misses in one of tasks 10 to 22, and the MB fetched by their end.

| A right guess earns | In today's order | By this mount's opens and its first task's `stat`s | By true popularity, as the whole farm could know it | Zipf over 50,000 files | Uniform over 50,000 |
|---|---|---|---|---|---|
| no prefetch | 75; 124 | | | 106; 167 | 195; 283 |
| nothing | 42; 445 | 41; 422 | 36; 370 | 81; 698 | 170; 1,327 |
| 1 MB | 26; 901 | 27; 837 | 14; 1,029 | 78; 923 | 164; 1,733 |
| 2 MB | 12; 1,708 | 12; 1,735 | 4; 1,785 | 73; 1,258 | 155; 2,352 |
| 4 MB | 1; 1,785 | 1; 1,785 | 0; 1,785 | 65; 2,260 | 138; 4,236 |

The last two columns use the second order. **A wrong guess:** we expected the order to matter most. But the tail is flat, so size decides, which today's order has. Popularity from peers would save a seventh to a half of the misses at equal bytes, and needs reports to the shards. It was not built.

## The choice

| Change | Why |
|---|---|
| The first `open` of a guessed file earns what 10 Gbit/s carry in the quickest fetch, up to 4 MiB. It speaks for the file's neighbours as a miss does | Guessing goes on while it saves programs more time than it takes of a link. That is 3 MB at 2.5 ms, and 0.4 at 0.3 ms, so a quick network is not flooded for little gain |
| If the kernel has lost the pages, that is taken back | A set that never fits earns only by its first misses, as before |
| A popular file's new chunks go first, and wait for no credit | Three opens have paid for them |
| A piece for which a store named a peer is kept for 3 s after the kernel has it | It used to be dropped at once, so the next reader's loan failed: three round trips, and all the bytes from the stores after all |
| A fetch on a new connection, or from a peer, is allowed seven more round trips before it counts as having queued | Among 400 stores a job's first fetches all looked late, and each made prefetch rest |
| After a fetch has queued, nothing goes beside a reader's miss for a second | Misses earn during a task, so that is when the credit was spent |
| Among more than 32 nodes, a lone read of a small chunk prefers a holder whose connection is open | A new one costs a tile five round trips. By a count over random trios of 400 stores, 130 misses open 88 and not 111, and 500 open 186 and not 285 |

That preference first held at any size. A lone reader then used only one of a rebuild's two sources, which a test of the rebuild's pace caught.

**Gain.** Five nodes at 2.5 ms, two mounts with the advance of one among 400, a task every 2 s on each, tasks 10 to 22. A development build on four cores of a busy machine, one run each, so trust the counts.
The switches are in the commits "Experiment: let right guesses earn prefetch, with a switch for the number of mounts" and the one after it.

| | Without the first and third rows | With them |
|---|---|---|
| read by the kernel, in tiles; the farm had 59 | 61 | **15** |
| `READ`s that took over 2 ms | 18 | 0.8 |
| the tiles, median ms | 141 | 72 |
| the task: p50; p99, ms | 238; 434 | 161; 268 |

The other rows matter only among many nodes, and were not timed. Tests in the simulator count what the loans and the preference do.

**Cost.** At 2.5 ms each node again fetches nearly all of a set that fits, over its first ten tasks or as fast as the throttle lets it. A set too large to be fetched costs up to three times the traffic while its guesses come right, within the old long-run rate.

## Other patterns

Eight nodes at 2.5 ms, 2,000 files of 256 KiB in 80 directories, and a fresh mount for each pattern, with the same advance. It makes 12 rounds of 100 reads, half a second apart. One run each; the waits are of a busy machine.

| Pattern | Before: tiles read by the kernel; MB fetched; ms | After |
|---|---|---|
| never fits: random tiles, whose pages are dropped at each `open` | 1,491; 235; 4,616 | 1,491; 237; 3,297 |
| uniformly random tiles | 920; 213; 3,103 | 447; 330; 1,291 |
| a twentieth of the tree | 108; 20; 438 | 108; 18; 312 |
| the first 4 KiB of each file, in order | 299; 146; 3,487 | 300; 140; 3,515 |

The last gained nothing, though it is the easiest to foresee. So once three of a small directory's files have been begun in a row, with no other read between, the others' starts are fetched together: as much as that read, up to 128 KiB (`client/src/read_ahead.rs`).
With the whole advance, that took the scan from 3,378 ms to 1,483, and from 195 MB to 201. What is left is three misses in each directory of 25. Most of those bytes are the rest of each chunk, which such a scan never reads.

## What stands in the way of a first task

At 2 ms a fresh mount's first task took 717 ms, against a target of 400: a release build from before these changes, none of which acts so early, on five nodes of a busy machine.

| Phase | ms | What the kernel's requests show |
|---|---|---|
| stats | 283 | About 3,500 requests, of which 1,290 are lookups of names that are new to the kernel. 17 of those waited for a shard, for 87 ms in all |
| tiles | 333 | 69 reads waited over 2 ms, for 243 ms in all, although prefetch brought 260 MB beside them. With 400 stores nearly twice as many would be remote |
| the rest | 100 | |

Only the stats could name those tiles sooner. By calculation they name 620 files of 220 MB, among which are half of the files that are missed. So fetching on `stat` could save about 120 ms, and would make every `ls -l` a reader. It was not built.

These earnings now hold only [for a set that fits](prefetch-by-the-size-of-the-set.md).
