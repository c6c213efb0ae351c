# Format levels, and an upgrade that converts nothing

**The problem.** Postcard has no field numbers, and up to format 5 nothing but the identity file said which layout some bytes had. So no field could be added to a record or a log
entry, every upgrade stopped the whole cluster, and an entry that did not decode counted as damage, for which a node gives up all its replicas. Snapshots, quotas, recovery and scale
each needed new fields. We wanted one break for all of them, after which none is needed, and the disks of 0.1.0 had to open whole.

## How old records reach the new format

The hard part is that replicas stop at different points in their logs, and `fsck` compares their tables byte for byte.

| Option | Verdict |
|---|---|
| Rewrite each table at the first start | Not built. It reads and writes all metadata, needs room for that on a disk that may be full, and must be resumable. And one replica would convert a record that another makes from an unapplied entry, so both paths must agree anyway. |
| A logged command that converts in steps | Not built. Replicas stay equal, but until it ends each reader must tell old records from new, which is the whole of the next option. |
| **Each value names its level, and an entry writes at its own** | Chosen. No pass over the data, and nothing to crash in but two writes of the identity file. |

A level *byte* cannot work for that, since a record of format 5 may begin with any byte. But each begins with a varint, and postcard never writes one with a needless zero byte. So the mark is
`0x80 | level, 0`. With the birth, a record grows by three bytes, and an entry or a frame by two. The cost is that readers of level 5 stay until some release rewrites what is left. They are one
attribute for each new field.

The design had a `Command::Level` in each shard's log. It is not needed: the entry's own mark says how to apply it. The design also gave births to five kinds of record. All have one, because a
decision, a cut and an orphan each needed the same number for back-dating, and one rule is less code than a list.

## Stored types and messages

The council logged four messages as they were, so adding the node's level to `Register` would have changed the log. It now logs types of its own, and a test refuses any stored type that contains a message.
We did not copy `Change` and `Detail`. A second enum of 16 variants would have to be kept equal to the first by hand, and once releases run side by side, a message is as frozen as a record. They moved to
`wire/src/change.rs` and count as stored types that messages carry, like `Attr` and the parts of the map.

## Golden bytes

Samples written by hand miss the variant that nobody thought of. A hash of the schema, as the handover has, cannot say that a variant was only appended. So a deserializer makes up one sample for each variant, and
the frozen file names the path to each. Bytes alone would miss half of all swaps of two flags, so a line also has a hash of its fields' names and widths.

The 143 samples of level 5 were made in a checkout of 79df4b7, by its types and its encoder. We added only the sampler, the lists of types and a `Level` that calls that encoder.

## What we found on the way

- A stored log keeps the sum of its entries' sizes, and checks it on loading. That sum included `size_of::<Entry>()`. A new field, or another compiler, would have made every disk look corrupt. It is now the constant 48.
- `systemctl restart` does not vet the new binary as a reload does. After a refused reload it started 0.2.0, which raised the disk's level and then could not read the handover. The stand-in, 0.1.0, was shut out of its own disk,
  and the mount was lost. Now a node whose disk is outdated looks at the handover first.
- A store passed over a segment with an unknown suffix, and would have counted its chunks as lost.
- A disk of format 5 may still have entries of format 4 in its log, so `Change::Write` keeps the fields that only those use.
- A wrong guess: we took `baton import` to be filling holes, since the old mount has no `SEEK_HOLE`. It skips zeros a MiB at a time, and our bound was too tight.

## Evidence

The sample in `crates/sim/tests/cluster/format_5.tar.xz` (170 KB) is five real disks, killed at once amid renames across shards. Four have a checkpoint, and the fifth replays everything with today's code.
Each rule was taken out in turn, to see that a test depends on it:

| Without | What failed |
|---|---|
| writing at the entry's level | `fsck` found replicas that differ |
| raising the identity first | a node wrote to a disk that 0.1.0 would still have opened |
| telling another format from damage | the node set its metadata aside |
| the check of segments' names | the node carried on, and said nothing |
| looking at the handover first | `scripts/test-upgrade` lost the mount under an open file |

The second passed at first. We had checked it under power cuts, in which no majority formed and nothing was written anyway. It now has a test of its own.

The birth costs one cached look-up for each record that is written. We did not time it.

## An outside attack

A tester who wrote none of this upgraded five real clusters of 0.1.0, of five to nine nodes, and compared every name, byte and attribute with a copy on a local disk. Their histories had
crashes under writers, locks, mappings and open unlinked files, an eviction, a wipe, a finished and an unfinished drain, maintenance, a carry-on, a node left behind, untidy racks and 24,000 files. One was upgraded a node at
a time, with an attempt to go back, and one was killed four times as it first started. All came through whole with a clean `fsck`, and a rack that had had three spellings could then be lost.

- A node that was refused fanotify raised its disk's level and then exited, so a studio with such kernels could run neither release. It now looks first, and `scripts/test-upgrade` checks that.
- A refused handover advised unmounting the tree, which a service's node keeps busy. It now says to stop the node and its stand-in.
