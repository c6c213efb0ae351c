# What the bug fixes cost

**Question.** The fixes in the `bug-*.md` files add round trips, reads of `/proc` and waits. Did they slow the main job?

**Answer.** Not measurably. *Before* is commit 6737554, and *after* is the commit "Measure each operation's cost in a lull between ticks".
Later commits have not been timed. The two took turns, three times each, and nothing was tuned. **No run of either had a failed call or a wrong answer.**

| Median (lowest–highest) | Before | After | After ÷ before |
|---|---|---|---|
| paced `shot`, p50 ms | 79.9 (77.3–112) | 82.9 (80.4–83.5) | 1.04 |
| paced `shot`, p99 ms | 142 (122–408) | 142 (142–148) | 1.00 |
| paced `shot`, CPU ms a task | 211 (200–689) | 215 (209–220) | 1.02 |
| `shot --fsync`, tasks/s | 77.1 (66.3–93.1) | 105 (87.8–112) | 1.36 |
| `shot --fsync`, CPU ms a task | 84.8 (70.5–89.1) | 74.4 (70.3–81.2) | 0.88 |
| `render --fsync`, tasks/s | 206 (202–211) | 213 (210–215) | 1.03 |
| `render --fsync`, CPU ms a task | 28.9 (28.5–30.8) | 26.8 (23.1–27.8) | 0.93 |
| `mapped --quick`, tasks/s | 1,506 (1,505–1,528) | 1,531 (1,507–1,536) | 1.02 |
| `storm --quick`, p50 ms | 2.78 (2.56–3.26) | 2.76 (2.56–3.18) | 0.99 |
| `storm --quick`, p99 ms | 3.77 (3.44–3.86) | 4.37 (3.99–4.49) | 1.16 |
| `storm --quick`, CPU ms a round | 14.2 (14.2–15.0) | 16.3 (14.6–16.3) | 1.15 |

Only `storm`'s p99 and CPU are worse by more than the range before, and its p99 is the worst of just 24 rounds. We claim no gain for flat-out `shot`:
the ranges overlap, and the host was busy. The machine's CPUs waited for their host, in all, 636, 235 and 235 s in the rounds before and 250, 189 and 199 s
in those after, each of about 130 s. The first round gave the 408 and the 689. A cost of a few percent would not show in this noise.

These figures cannot be set beside [the comparison with peers](../docs/benchmarks.md), which had another load generator, other settings and a quieter host.
Nothing here timed locks, contended appends, stores into mappings or a rebuild, where several of the fixes do their work.

## How it was measured

One virtual machine that ran nothing else: 32 cores (AMD EPYC), 125 GiB, Linux 6.18, one ext4 disk, and loopback for a network. Each commit was built
with `scripts/build`. Each of these lines had a fresh cluster, from `baton dev up /tmp/farm --nodes 8`, which was then taken down and deleted:

```sh
baton bench shot --fsync --rate 4 --warmup 10 --seconds 30 --keep /tmp/farm/mnt/*
baton bench shot --fsync --seconds 10 --keep /tmp/farm/mnt/*
baton bench render --fsync --seconds 10 --keep /tmp/farm/mnt/*
baton bench mapped --quick --keep /tmp/farm/mnt/*; baton bench storm --quick --keep /tmp/farm/mnt/*
```

CPU is the user and system time of the eight daemons, without their supervisors, read from `/proc/PID/stat` by a `--probe`.

## Costs in availability

These are the larger ones that the bugs' own files record. They were not measured here.

- With three of a group's five nodes down or restarting at once, the group [waits for all five or for an operator](bug-o3-an-old-disk-votes.md).
  Nodes also wait for an operator [after three disks are lost](bug-o1-unmounted-disks-are-erased.md).
- A `close` or `fsync` of a file that another node has open [takes a round trip more](bug-k3-old-size-and-pages.md), or 2 s once if that node has died.
  While a node has a file mapped for writing, other nodes [commit each write to it](bug-k2-pages-written-back-whole.md).
- A node that dies during [a large append](bug-k6-large-appends-are-torn.md) or [a contended truncation](bug-w1-stall-of-a-file-that-is-resized.md) blocks that file for a lease.
- A change that is under way when a lease ends [gives `EIO`](bug-f1-ftruncate-through-a-fenced-descriptor.md). A program must [close a lost lock](bug-f2-a-job-went-on-after-losing-its-lock.md)
  before it can go on. Until a fenced descriptor is closed, that node's mappings of the file [raise `SIGBUS`](bug-f4-fenced-descriptors-and-the-page-cache.md).
- Programs that have mapped a dead mount's files, or were run from it, [are killed](bug-n4-a-dead-mounts-mapping-stayed-old.md).
- A disk that stalls for 70 s [costs a rebuild](bug-r2-a-hung-disk-counts-as-sound.md), and on slow disks or links a rebuild [no longer gives way](bug-m7-any-traffic-slows-a-rebuild.md) to programs.
- Renaming a directory, or changing an owner, [waits for the other mounts that have it](bug-k8-dot-dot-is-the-old-parent.md): a round trip, or up to 2 s if one has just died.
- `baton join` [needs a council with a quorum](bug-p3-unknown-sessions-and-certificates.md).
- A directory [cannot be moved](bug-w7-a-deep-move-holds-up-all-moves.md) to or from a parent that is more than 2,048 levels down.

## Costs in formats

- **The disk format went from 2 to 3**, and a disk in format 2 is refused. The reasons include [the disk's identity](bug-o2-another-clusters-disk.md),
  [chunk lengths](bug-p2-false-chunk-length.md), [lock records](bug-w4-a-restarting-node-keeps-its-locks.md), and new fields in the shard's log for
  [owners](bug-p1-former-owner.md) and [privileges](bug-p7a-privileges-survive-a-write.md).
- **The wire version went from 2 to 3**, so old and new nodes refuse each other. Among the new messages are [`Refresh`](bug-k3-old-size-and-pages.md),
  [`Invite`](bug-p3-unknown-sessions-and-certificates.md) and [one for repair](bug-c1-repair-deletes-good-copies.md).
- **The wire version then went to 4**, and so did the format of the metadata's state file, for [replicas that have outgrown their disks](bug-r1-filling-the-cluster-stops-it.md).
  Format 3 is read and rewritten, after which the earlier release refuses the disk.
  The data directory's format went to 4 in the same way, for [a shard's floor under a trio's chunks](bug-c2-status-vouches-for-missing-copies.md).
- **[The handover's format changed](bug-f2-a-job-went-on-after-losing-its-lock.md)**, so an old mount cannot be reloaded into the new release.
- Scripts that call `baton join` [must change](bug-p4-token-on-the-command-line.md).
