# P2: one append with a false chunk length killed every node that read the file

**How it showed.** A workstation appended part of a file's own chunk, giving the chunk a greater length. Each node that then read the
file panicked, and with three of them went the quorum.

**Cause.** The shard compared only the chunk's name. The readers' cache also found images by name alone, and so cut beyond the end of one.

**Fix.** The cache is keyed by the whole `ChunkRef`, so an image is only ever cut by the length that it was verified with. That alone
prevents the crash, also when a name comes back after the shard has forgotten it. The shard also keeps a chunk's trio and length beside
its count, and refuses an extent that differs, or a write whose extents disagree.

**Tests.** `hostile`, in `lies.rs`: the append itself, a name that comes back with another length, and a fuzzer that twists real extents
and then reads whatever was accepted through every node.

**Cost.** A few bytes for each chunk in the shard's table (disk format 3), and one more look-up for each new extent.
