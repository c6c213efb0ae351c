# A file per chunk, or segments (trade-off 3)

**Chosen: segments, with holes punched for deleted chunks, and new chunks written over lately deleted ones.** The other side is the
commit "Keep each chunk in a file of its own, to measure it against segments", which the next one removes. Both sit behind the
same interface, `Shelf`.

## The problem

Every `close` of a frame waits for three synced copies, a node holds millions of chunks, and a farm deletes frames about as fast
as it makes them. A file per chunk is far simpler (220 lines against 1,000), and deleting is one `unlink`. But a file must not appear
torn under its real name, or a rebuild would list a chunk that nobody can supply. That costs a create, a sync, a rename and a
directory sync for each chunk. A segment costs one sync for a whole batch.

## One store

`cargo run --release -p baton-store --example one_store DIR`: one store, no network, a virtual disk with ext4 and no journal.
Two alternating runs of each, on 12 cores of a machine whose disk was busy with other work (load average 90 to 135).

| writes a second (p50) | segments | a file each |
|---|---|---|
| 32 KiB, 1 writer | 669 (1.2 ms), 592 (1.3) | 436 (1.8), 201 (4.1) |
| 32 KiB, 32 writers | 6,474 (4.8), 5,374 (5.6) | 4,358 (6.9), 3,008 (9.7) |
| 256 KiB, 8 writers | 2,237 (3.3), 1,364 (5.0) | 606 (12.4), 828 (9.3) |
| 1 MiB, 1 writer | 285 (2.7), 258 (3.3) | 131 (7.4), 132 (7.3) |
| 1 MiB, 8 writers | 901 (7.6), 706 (10.2) | 481 (16.4), 476 (15.3) |
| 4 MiB, 8 writers | 157 (49), 162 (45) | 127 (57), 136 (55) |
| reading one block of 1,000 chunks, p50 | 30 µs, 22 µs | 101 µs, 93 µs |
| system CPU for the whole run | 3.7 s, 3.9 s | 14.4 s, 24.9 s |

Reads differ because a few hundred open segments cover gigabytes, so the role's own thread can read from the page cache. With a
file each, most reads must first open a file, which means two thread hand-offs.

A million chunks (on tmpfs) made 3,910 segments, took 0.96 s to index at start and 100 MB of memory. From a cold disk that is one
16 KiB read per segment; it was not timed.

## Punching holes was not free

The first version only appended, and punched out what was deleted. That avoids compaction, which I had taken to be the whole cost of
segments. But in `render --fsync` the disk was doing 390 discards a second, and metadata commits took 10 ms behind it. So I tried the
disk alone: eight writers, each syncing 1 MiB every 8 ms, beside a probe that syncs 4 KiB as a Raft log does. Two runs, same machine.

| the writers | their write and sync | the probe's sync |
|---|---|---|
| none | | 0.64, 0.67 ms |
| append | 6.2, 4.5 ms | 4.0, 3.1 ms |
| append, and write a slot in the table | 6.2, 6.8 ms | 4.1, 4.2 ms |
| the same, and punch as much as they write | 8.2, 6.8 ms | 6.2, 5.5 ms |
| overwrite old bytes, and write a slot | 3.0, 2.0 ms | 1.7, 1.2 ms |

Hence vacancies: the place of a deleted chunk of 256 KiB or more is kept for ten seconds, up to 512 MiB a store, and a new chunk
that fits to within an eighth takes it. (They are now [kept longer](../speed/stalled-streams.md).) This also simplified recovery. It had relied on only a segment's last batch being torn; now
each slot is confirmed after its sync, and the unconfirmed ones are verified at start.

## The whole system

`render --fsync` on 8 nodes that share one disk, with 300 or 500 assets, measured for 4 to 8 s. Runs alternated.

| tasks a second | a file each | segments | segments and vacancies |
|---|---|---|---|
| 12 cores of the busy machine | 153, 152, 185 | 210, 225, 195 | |
| the same, a later build | | 154, 193, 237, 263 | 44, 204, 266, 237 |
| the same, 256 frames kept and 22 s in all | | 157 | 223 |
| a quiet machine of 32 cores | 306, 258, 275 | 287, 329, 346 | 214, 391, 313 |

On the quiet machine the first and last columns also carried a probe that wrote about 20 frames a second. There the disk is the
limit whatever the layout: it was 91 to 100% busy at 1.1 to 1.4 GB/s, where `dd` gets 1.5. A frame's `fsync` took 12 to 14 ms with
vacancies and 15 to 22 ms with a file each.

Segments win clearly on the busy machine, at two thirds of the CPU, and narrowly on the quiet one. **The gain from vacancies is
not shown end to end**: it is within the noise, and in runs this short deletions have barely begun. They stay on the strength of the
disk-only figures and the one longer run, in which about half of the bytes went into vacancies. One write lane instead of four gave
345 in a single quiet run, which says that the number of lanes does not matter here.

## Not tried

`O_DIRECT`, until [later](../speed/stalled-streams.md). A quarter of the daemons' CPU in `stream` is the copy into the page cache, but that cache is also what serves other
nodes' first reads, and those are what the main job waits for.
