# user-2, user-3, snapshots-1: accepted writes were refused for lack of room

## Who found it, and how it showed

Outside testers of users' work and of snapshots (models), with no fault at all.

- SQLite with `synchronous=off` passed a quota. Every `write` succeeded, so it deleted its journal, and the database was corrupt.
- `echo >> log` succeeded at a full quota, and its line was gone.
- Of 20 MiB stored into a mapping under a quota of 8 MiB, 6 to 8 MiB were saved.

They guessed that a full cluster would do the same, and a test showed that it did.

## Cause

Room was looked at when the write token was granted, and again when the buffer was committed. The second look could only drop writes that had returned.

## Fix

Room is judged before a write returns, and never afterwards (`wire/src/room.rs`, `client/src/room.rs`). A write that is not sure of room is committed before it returns.

| Limit | A mount buffers | Then |
|---|---|---|
| a quota | within an allowance, which comes with the token and each commit: what is left, less 4 MiB. It is believed for a second. | The commit is not judged. |
| a shard's disks | nothing, once the allowance says that they are full | The same. |
| the stores | within its share of their overdraft, which is a quarter of their reserve, and of what is free beyond 16 GiB each | A chunk that no trio takes is sent again, and may use the overdraft. Nothing else may. |

Stores into a mapping ignore a quota's allowance. With full disks they are committed one by one, so that their refusal takes no buffered write with it.

Writing through made a new way to fill the shards: writes of up to 16 KiB are kept inline. So while the stores are full, a small write that adds to a large file must be a chunk.
Small overwrites may take the room of small files, so that a database can roll back.

An older mount knows no allowance, so all this begins at format level 8.

## Options

| Option | Why not |
|---|---|
| Reserve each allowance against the quota | An idle log would hold room that others are refused, or its token would have to be recalled, which takes a lease if its node is dead. The manual's bound of 24 MiB a file holds without it. |
| Keep refused data, and try again until there is room | Its token keeps readers out, and a stop cannot finish. |
| Go by the free space in the renewals alone | It is seconds old, and one writer fills a small cluster sooner. |

None of them was built.

At first the mounts shared all that the overdrafts could hold. The test then failed in two of its first four runs: three stores of five had gaps too small for the last chunk.
The shares now leave out the two largest overdrafts, and a quarter of the rest.

## Refusing stores: tried and removed

As tmpfs does, the mount refused to fill a hole's page while the cluster was full and the file could be stored into ("Try refusing to map holes for storing in a full cluster").
`stores_in_a_full_cluster_are_saved_or_refused` then passed. But a program that only loaded from a hole got `SIGBUS`, which `a_full_cluster_lets_a_hole_be_loaded_from` now guards against.
The request does not say whether the fault was a store, and nor does the stack on 7.3, where `do_read_fault` and `do_shared_fault` are inlined. Overwrites, and pages filled earlier, would still have been lost.

## Taking a page for a promise of room: tried and removed

The code is in "Keep storable pages within the room that could save them", and the figure that it went by in "Tell mounts at level 9 how much the cluster can still store".

The refusal above failed because a fault does not say whether it is a store. But a write-back does. So a mount handed out only as many storable pages as it could save, and when it needed more it *shed* them,
by the yield that another node's claim would cause. A program that only loaded had clean pages shed, and went on. One that stored was found out, its stores were saved into the overdraft, and its next fault was refused.

| State | The mount's storable pages |
|---|---|
| There is room | A quarter of what the stores last reported, shared between the mounts. No fault is refused. |
| Full | Half of what is left of its share of a quarter of the overdraft, so that one file leaves some for the next. The buffers have the other three quarters. |

| Option | Why not |
|---|---|
| Refuse every fault beyond the share | It kills programs that only load, as the first attempt did. |
| One share for buffers and pages | The writer that fills the cluster uses it all, and then no page could be mapped on its node. |
| Go by the buffers' share while there is room | It counts nothing of a disk's last 16 GiB. Five disks of 10 GB would have allowed each mount about 5 MiB of pages. |
| Go by the usage in the renewal | Two large empty disks hide three full ones. So the renewal got a new figure, from level 9. |
| Shed the oldest pages only | That needs a purge with new waits. A whole yield is in the model already, and a read waits for it just as for its claim. |
| Let a full shard take stores inline | A purge sends pages one by one, so a large mapping would go into the shards' reserve. They are stored as chunks if the shard refuses them. |
| Count every store | SQLite's shared memory would raise `SIGBUS` in a full cluster. Small stores below 64 KiB replace each other inline, and are not counted. |

None of them was built. A read that was too large for the room was failed, and the kernel then asked for the one page. While there was room, four reads were always allowed, or a copy between two mappings could have shed its own source for ever.

`stores_in_a_full_cluster_are_saved_or_refused` passed. The slowdown of a large mapping had not been timed.

### Why it was removed

An outside tester (a model) compared it with 0.3.1:

| Program | With it | In 0.3.1 | Cause |
|---|---|---|---|
| `mmap` with `MAP_POPULATE`, at a full quota or in a full cluster, even of a private mapping that cannot be written | It spun until it was killed. | It returned. | Linux repeats a populating fault whose read fails, as in [F16](../fencing-and-locks/f16-populating-a-fenced-mapping-spins.md). |
| SQLite in WAL mode, as the cluster filled | `SIGBUS` in 5 runs of 6 | "database or disk is full" in 4 of 4 | It clears its index of 32 KiB at once, and stores counted as small only up to 16 KiB. |
| SQLite that only read 48 MB with `mmap_size`, with 496 MB free | 1,700 lookups a second | 137,000 | Its descriptor could write, so its clean pages were shed again and again. |
| Loads alone from a sparse file of 128 MiB, under a half-used quota of 20 MiB | 2,200 a second | 820,000 | Its pages were shed whenever their holes reached what was free. |
| Three sparse files of 90 MiB under a quota of 100 MiB, loaded from and then stored into | 270 MiB were saved, against a promised bound of 172. | No bound was promised. | Each file could be promised all that was free. |

The wrong guess was that a file which has been stored into faults only to store, and that a refused fault always ends in a signal.

| Repair | Why not |
|---|---|
| A larger bound for small stores | It mends one program. Any other that stores and then loads still dies, though it may have lost nothing. |
| Let a fault through when it is repeated | That ends the spin, but the kernel repeats ordinary faults too, and a populated page can be stored into unasked. |
| Shed only files that have been stored into | A database that is written once and read often still crawls, and a first burst of stores has no bound. |
| Shed, and refuse nothing | It has the whole cost, and a program that goes on storing still loses its stores. |

None of them was built. A loss that is reported with `ENOSPC` is better than crashes and hangs of programs that lose nothing.

## Stores may use a part of the overdraft

This much was kept. Stores that are refused for room are sent again as a chunk that may use the overdraft, as far as their mount's share of a quarter of it goes (`draw_for_stores` in `client/src/room.rs`).
Without that bound, one mapping could take the room that other mounts' buffers are sure of. The buffers have the other three quarters, so on disks with under 16 GiB free a mount buffers a quarter less than in 0.3.1. That was not timed.

The tests are `stores::*`. They include the first three programs above, with a plain mapping in place of SQLite.

## What is left

- Stores beyond that share are still lost in a full cluster, and `msync`, `fsync` and `close` say so. FUSE does not ask before a page is first stored into, so they could be refused only along with loads.
  `stores_in_a_full_cluster_are_saved_or_refused` is expected to fail.
- Once its stores have been lost, a mapping raises `SIGBUS`. So SQLite in WAL mode can still die in a full cluster, after its node has used its share. On 0.3.1 one update there was enough.
- An exhausted shard refuses all stores, and one that may not grow refuses those that a snapshot would make it keep twice.
- A reload forgets what the mount has overdrawn.
- Another program can take the overdraft of a disk that was roomy, if it shares that disk.

## Cost

Under a quota, the first write after a second's rest is a commit. With small disks, or nearly full ones and many more mounts than stores, each mount buffers less. Neither was timed.
Writers side by side now come nearer to the bound on overshoot, since their commits used to be refused.

## Tests

`crates/baton/tests/room`. Five of them were run before the fix, and failed.
