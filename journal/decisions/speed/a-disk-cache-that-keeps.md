# A disk cache that keeps what it is given

**Problem.** The cache wrote an eighth of the time and synced every MiB, so it kept 4 to 12% of a stream of 500 MiB/s. It indexed every piece, which stopped it at 128 GiB,
and evicted the oldest file. A node has terabytes to spare. The floor is one copy and one device write for each byte, with no sync, since every block is verified when it is read.

| Question | Choice | What lost, by reasoning alone |
|---|---|---|
| Layout | Sparse segments with a slot for each chunk, and a bit for each block: under 30 MB of index for a terabyte | A log needs an entry for each tile. A file for each chunk would use up the inodes and journal that the store needs. |
| Writing | Buffered, then `sync_file_range` on each MiB, after up to 2 ms for any sync of the node's. A stream's pages are dropped | With `O_DIRECT` every hit on a tile would cost the device and two hand-offs, and blocks are not aligned. |
| Eviction | A clock over segments, which punches out the chunks that were not read since it last passed | Dropping whole segments loses hot chunks among cold ones. Copying those forward costs writes. |
| Size | The free space. It leaves as much as it takes, up to an eighth of the disk, so nodes that share a disk bound each other. Its bytes are reported as free | A cap written into `baton dev`'s settings would clash with scripts that add one. |
| Going back | The same file names, with a start that 0.2.0 takes for an empty file, and deletes | 0.2.0 would ignore other names, and they would never give way. |

## Measured

A workstation read 2 to 2.5 GiB at 500 MiB/s. The device writes about 930 MB/s, and was shared with the stores and with other work, at a load average of 100 to 155.

| | Kept, in each run | Fetched in a second pass |
|---|---|---|
| before | 12% | 99% |
| four writers, each waiting for the whole file | 100, 88, 92, 81% | 12, 8, 15%; and 25% and 68% in two runs beside a compiler |
| **each waiting for its own range, and twelve when behind** | **100, 100, 65%** | **0, 0, 31%** |

With all of it kept, a pass after a restart fetched nothing (one run, with the second row's build).

**A wrong guess.** Waiting for the whole file looked harmless. It put the writers in step, so the device idled while they copied.

## Not done

- What a stream now costs a commit on the same node was not timed. Up to 12 MiB can be ahead of its sync, and another node on the same disk is not waited for.
- Nothing caps a day's writes. At 50 MB/s of cold reads they are 4 TB.
- Which chunks were reused is forgotten at a restart. A power cut loses what the kernel had yet to write, about 30 s.
