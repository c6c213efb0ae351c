# Thresholds and special cases of 0.4.0

The manual's pages on the internals explain each mechanism. These details, which only somebody who changes one will need, were moved out of them. Paths are under `crates/`.

## When an inode has a TTL

[The manual](../../../docs/coherence.md#lifetimes-of-attributes) has the rules, and [another entry](attribute-lifetimes.md) the reasons. The code calls a TTL a *lifetime*.

Other mechanisms rely on the kernel's asking before each call. So in these cases an inode gets no TTL, and a running one is ended first (`may_keep` in `fuse-coherence/src/attributes.rs`, `keepable` in `fuse/src/ops/lifetimes.rs`):

| Inode | Has no TTL while |
|---|---|
| Any | this mount is changing it; the machine could be suspended before the TTL is over; or a call that was refused there with `ESTALE` may be tried again |
| A file | it is open for writing; its pages or size are being corrected; or it is open and the [gate](../../../docs/coherence.md#a-node-that-is-out-of-touch) may be shut |
| A directory | it is barred, has a second FUSE id, or is being moved; a move into or out of it has been announced; a move out of it has been followed in the last minute; or no token covers its path |

The daemon fetches TTLs only where they will pay:

| For | After | By |
|---|---|---|
| a directory, or a file | its second request within a cache lease, or a file's third | a `stat` (`fuse-coherence/src/size/probe/errands.rs`) |
| everything in a directory of up to 128 names | the fourth lookup there | one listing |
| the same, and the names that are sought again in larger directories | a second visit, and then every 1.6 s until about 8 minutes after the last lookup | one listing each, for at most 2,048 directories and 32,768 names (`fuse-coherence/src/ttl/renewal.rs`) |

## What is prefetched, and when

- **What.** First come popular small files that another node has changed. Then come the rest of the chunk, and the other children of each directory above the file.
  Those children are fetched only if their first chunks add up to under 8 MiB for each child that has had a miss or a right guess.
  Subdirectories that have had one are fetched whole if there are several, of under 16 MiB on average.
- **When.** It runs in programs' pauses. A wait for a write is no pause. It also runs, two pieces at a time, while a single reader waits for a store over 1 ms away, unless a fetch has been late in the last second. It slows to a trickle when three in a row are.

## When work goes to another thread

| Work | Goes to a worker | Threads |
|---|---|---|
| TLS and the socket (`os/src/net/load.rs`) | when a mount sends half a MiB; above 200 MB/s of large packets on a mount, or 1 GB/s on a store; or while texture tiles queue | `mount-bulk`, `store-bulk`: up to 12 each |
| A mount's checksums | from half a MiB, if other transfers are under way | the same |
| Copying a reply into the kernel | from 256 KiB; over 64 KiB while four reads are unanswered; from 32 KiB while nine are | `fuse-copy`: up to 8 |

## The order of repairs

The council gives out the largest trios first, each to the node with the least to copy, and that node asks whichever source owes it fewer bytes. Sources read past the page cache, and the target has separate queues for repairs, so a writer's chunk does not wait behind them.
Before a store fetches a chunk that may be garbage, as from a node that has missed deletions, it asks the file's shard.

## The stored map

So that a lost council can be [refounded](../../bugs/storage/o11-three-lost-disks.md), every storage node stores the map whenever an operator's decision changes it, and the command returns once most have.
A stored map may lack the newest nodes. So a new node holds nothing until every node in touch has counted it on disk, and a recovery waits for as many nodes as any disk counts.

## What level 6 reserved

Level 6 reserved some fields, and a release may act on those only from a higher level. From level 7, [snapshots](../../../docs/snapshots.md) use each record's *birth*, which is the latest expiry number when it was written.
[Quotas](../../../docs/quotas.md) use each inode's project, and the map has a floor under the forgotten nodes. The map's `window`, and the handshake's field for the council's incarnation, were reserved too.
