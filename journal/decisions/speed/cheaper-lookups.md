# Cheaper lookups at a leader

**Problem.** On 400 nodes a request that missed the mount's cache took about a millisecond of CPU. In a profile of 0.3.1, a cold `stat` cost the shard's thread 65 µs flat out:
21 for RPC, tasks and encoding, 22 for redb and decoding, and only 12 for TCP and TLS. An eighth of a busy leader's time was `memmove` of tasks.

**Method.** All figures are of a prototype on 0.3.1. Five storage nodes and a workstation shared five cores of a busy virtual machine, over loopback, with 400,000 files on tmpfs.
Its speed varied by half, so compare only within a row. A change marked \* had no build of its own, and its figure is from profiles or counts.

| Change | Gain |
|---|---|
| A question gets a task only if it has to wait, and the large futures of rare paths are boxed | the shard's 81 µs became 69 |
| `race`, `timeout` and the wrappers of a task keep each future once, not twice at every level\* | the eighth that was `memmove` |
| A small file's only extent is read by its key, without a scan\* | with fetching a listing's next page early, `find` of 50,000 files took 0.7 to 0.9 s, not 1.0 to 1.2 |
| From level 9, a lookup in a large directory leaves a file's extents out while the mount reads under one in eight of the files that it finds\* | an answer of 229 bytes, not 533, and no scan of 9 µs |

A program that looks up over 256 files of a large directory by name, and reads them only afterwards, now pays one more request for each of the later ones.
The prototype had a query of its own for this, and left a symlink's target out too. A field does the same with less code.

With all of the prototype's changes, the shard's part of a `stat` went from 47, 49 and 51 µs to 20, 20 and 21, in three alternating runs.

**What failed.** The prototype began every question at once, even ahead of earlier requests. The table of costs showed that 64 mounts appending to one file then caused 572 messages to holders, not 320.
Keeping the order of requests did not mend that. Now only a lookup, a `stat` or the entry into a directory begins at once, and only if no earlier request is still to begin.

Code and heap on huge pages gave about 5%, which is within the noise.

**Not built.** Threads for a shard's reads: one serves a lookup in 14 to 40 µs, which is five times the rate that 400 nodes need.
