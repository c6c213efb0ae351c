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

## What is left

- Stores into a mapping are still lost in a full cluster, and `msync`, `fsync` and `close` say so. FUSE does not ask before a page is first stored into, so they could be refused only along with loads.
  `stores_in_a_full_cluster_are_saved_or_refused` is expected to fail.
- Another program can take the overdraft, if it shares the disks.

## Cost

Under a quota, the first write after a second's rest is a commit. With small disks, or nearly full ones and many more mounts than stores, each mount buffers less. Neither was timed.
Writers side by side now come nearer to the bound on overshoot, since their commits used to be refused.

## Tests

`crates/baton/tests/room`. Five of them were run before the fix, and failed.
