# What the bug fixes cost

**Question.** The fixes in the `bug-*.md` files add round trips, reads of `/proc` and waits. Did they slow the main job?

**Answer.** Not measurably, but they take more CPU under some loads, and some calls are much slower. **Renaming a directory that another node has
just listed takes twice as long, and 16 writes under `flock` take nearly five times as long.**

*Before* is commit 6737554, and *after* is the commit "Expected failures: take off four tests whose bugs are fixed, and list the rest worst first".
Later commits have not been timed. The two took turns, three times each, and nothing was tuned. No run of either had a failed call, and `baton bench` found no wrong answer.
A ratio is in bold where the median after is worse than every run before.

| Median (lowest–highest) | Before | After | After ÷ before |
|---|---|---|---|
| paced `shot`, p50 ms | 69.1 (63.7–79.9) | 68.1 (63.5–68.6) | 0.99 |
| paced `shot`, p99 ms | 123 (107–266) | 102 (96.8–118) | 0.83 |
| paced `shot`, CPU ms a task | 183 (169–504) | 180 (168–186) | 0.98 |
| `shot --fsync`, tasks/s | 96.1 (85.5–112) | 130 (102–155) | 1.36 |
| `shot --fsync`, CPU ms a task | 52.9 (48.9–55.8) | 62.2 (58.0–69.2) | **1.17** |
| `render --fsync`, tasks/s | 228 (194–244) | 315 (290–351) | 1.39 |
| `render --fsync`, CPU ms a task | 26.2 (22.1–27.5) | 24.7 (22.0–26.1) | 0.94 |
| `mapped --quick`, tasks/s | 1,875 (1,849–1,955) | 1,946 (1,777–1,952) | 1.04 |
| `mapped --quick`, CPU ms a task | 0.18 (0.17–0.18) | 0.19 (0.18–0.21) | **1.1** |
| `storm --quick`, p50 ms | 1.94 (1.94–2.48) | 1.92 (1.86–2.70) | 0.99 |
| `storm --quick`, p99 ms | 3.02 (2.74–3.23) | 3.73 (2.76–3.73) | **1.24** |
| `storm --quick`, CPU ms a round | 10.0 (10.0–11.3) | 14.2 (13.8–14.2) | **1.42** |
| rename a directory, p50 ms | 3.23 (3.13–3.31) | 6.68 (5.93–6.84) | **2.07** |
| `flock`, one write, unlock, p50 ms | 2.60 (2.57–2.72) | 3.06 (2.82–3.41) | **1.18** |
| `flock`, 16 writes, unlock, p50 ms | 4.00 (3.81–4.04) | 19.1 (18.0–19.3) | **4.76** |
| append with `O_SYNC`, p50 ms | 0.90 (0.88–0.97) | 0.96 (0.93–0.98) | 1.06 |
| append and `fsync`, p50 ms | 0.92 (0.83–1.00) | 1.00 (0.96–1.02) | 1.09 |

The rename and the writes under `flock` are slower where the fixes for [K8](bug-k8-dot-dot-is-the-old-parent.md) and [F12](bug-f12-a-write-under-flock-was-buffered.md)
add a round trip or a commit. We did not time the fixes one by one, or look for where the extra CPU goes. `storm`'s p99 is the worst of just 24 rounds,
but an earlier measurement, halfway through the fixes, also found it worse (1.16), and its CPU too (1.15).

We claim no gain. Flat-out `shot`'s ranges overlap. `render`'s do not, but its runs last 10 s, differ among themselves by a quarter, and we know of no cause.
The machine's CPUs waited for their host, in all, 3, 6 and 3 s in the rounds before and 6, 28 and 73 s in those after, each of about 125 s, which may count against *after*.
The first round gave the 266 and the 504. A cost of a few percent would not show in this noise.

These figures cannot be set beside [the comparison with peers](../docs/benchmarks.md), which had another load generator and other settings.
Nothing here timed contended locks or appends, `io_uring`, stores into mappings, a change of owner or a rebuild, where several of the fixes do their work.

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

The last five rows come from one Python thread on node 0 of the last cluster, after `storm`. Each run gives the median of 200 repeats, or of as many as fitted in 2 s.
The directory is empty and keeps its parent, and node 1 lists it before each rename, untimed. Each write is of 4 KiB, to a file that stays open and that no other node uses.

## Other costs in speed

These come from the bugs' own files, and were not measured here.

- Each write [through `io_uring`](bug-l4-closing-a-direct-descriptor.md) is a commit, as under `flock`. So is every write if the daemon is in another pid namespace than its callers.
- Every lock [reads the taker's status in `/proc`](bug-f2-a-job-went-on-after-losing-its-lock.md). While a lost lock stays open, each change on that node costs a walk through `/proc`.
- A truncation or `fallocate` that no `close` follows [waits for other nodes' kernels](bug-k3-old-size-and-pages.md), and can take two commits more.
- A node caches [only one of a file's hard links](bug-n5-a-replaced-name-after-crossed-renames.md) at a time. A first `stat` or `open` takes
  [one more request](bug-n1-late-lookup-revives-a-name.md) to the node's own daemon, and a busy directory sees [more recalls](bug-x6-x7-x9-attributes-inside-the-kernel.md).
- An `open` for writing [recalls another node's write token](bug-w8-waiting-for-a-dead-nodes-file.md) even if nothing is then written.

## Costs in availability

These are the larger ones that the bugs' own files record. They were not measured here.

- With three of a group's five nodes down or restarting at once, the group [waits for all five or for an operator](bug-o3-an-old-disk-votes.md).
  Nodes also wait for an operator [after three disks are lost](bug-o1-unmounted-disks-are-erased.md).
- A repair that follows a restart with holders away [reads every shard's list of chunks](bug-c2-status-vouches-for-missing-copies.md), and cannot end while any shard is down.
  A write to that trio that was under way is stored again, or gives `EIO` if it was being written through.
- After a restart or a reload, a node's shards [return to it 10 s later](bug-w4-a-restarting-node-keeps-its-locks.md). Each shard's first recall from a dead node
  [takes 100 ms longer](bug-r9-a-sick-nodes-mount-was-taken-for-dead.md).
- A replica that has outgrown its disk [gives its table up](bug-r1-filling-the-cluster-stops-it.md), and its node spends up to a quarter of its time trying to fetch it again.
- A `close` or `fsync` of a file that another node has open [takes a round trip more](bug-k3-old-size-and-pages.md), or 2 s once if that node has died.
  While a node has a file mapped for writing, other nodes [commit each write to it](bug-k2-pages-written-back-whole.md).
- A node that dies during [a large append](bug-k6-large-appends-are-torn.md) or [a contended truncation](bug-w1-stall-of-a-file-that-is-resized.md) blocks that file for a lease.
- A change that is under way when a lease ends [gives `EIO`](bug-f1-ftruncate-through-a-fenced-descriptor.md). A program must [close a lost lock](bug-f2-a-job-went-on-after-losing-its-lock.md)
  before it can go on. Until a fenced descriptor is closed, that node's mappings of the file [raise `SIGBUS`](bug-f4-fenced-descriptors-and-the-page-cache.md).
- After a node has been out of touch, a write that takes its offset from [an inflated size](bug-k3-old-size-and-pages.md) gives `ESTALE`, and must be made again.
  Two truncations that meet can give `EIO` if both nodes have unsaved stores in a mapping of the file.
- The mount of a node that is not root [stays dead after a crash](bug-f7-files-land-beneath-the-mount.md) until its owner unmounts it, unless its parent directory can be exchanged. For that, such a user's `baton dev` makes `mnt/N` a symbolic link.
- Programs that have mapped a dead mount's files, or were run from it, [are killed](bug-n4-a-dead-mounts-mapping-stayed-old.md).
- A disk that stalls for 70 s [costs a rebuild](bug-r2-a-hung-disk-counts-as-sound.md), and on slow disks or links a rebuild [no longer gives way](bug-m7-any-traffic-slows-a-rebuild.md) to programs.
- Renaming a directory, or changing an owner, [waits for the other mounts that have it](bug-k8-dot-dot-is-the-old-parent.md): a round trip, or up to 2 s if one has just died.
- Just after a node has fallen silent, reloading or stopping the council's leader [takes up to 3.5 s longer](bug-long-waits.md).
- `baton join` [needs a council with a quorum](bug-p3-unknown-sessions-and-certificates.md).
- A directory [cannot be moved](bug-w7-a-deep-move-holds-up-all-moves.md) to or from a parent that is more than 2,048 levels down.

## Costs in formats and interfaces

- **The disk format went from 2 to 3**, and a disk in format 2 is refused. The reasons include [the disk's identity](bug-o2-another-clusters-disk.md),
  [chunk lengths](bug-p2-false-chunk-length.md), [lock records](bug-w4-a-restarting-node-keeps-its-locks.md), and new fields in the shard's log for
  [owners](bug-p1-former-owner.md) and [privileges](bug-p7a-privileges-survive-a-write.md).
- **The wire version went from 2 to 3**, so old and new nodes refuse each other. Among the new messages are [`Refresh`](bug-k3-old-size-and-pages.md),
  [`Invite`](bug-p3-unknown-sessions-and-certificates.md) and [one for repair](bug-c1-repair-deletes-good-copies.md).
- **The wire version then went to 4**, and so did the format of the metadata's state file, for [replicas that have outgrown their disks](bug-r1-filling-the-cluster-stops-it.md).
  Format 3 is read and rewritten, after which the earlier release refuses the disk.
  The data directory's format went to 4 in the same way, for [a shard's floor under a trio's chunks](bug-c2-status-vouches-for-missing-copies.md).
  Wire version 4 also has [two messages for moved directories](bug-k8-dot-dot-is-the-old-parent.md), and new fields for [`fsck`](bug-a6-fsck-calls-whole-files-lost.md) and
  [restarted nodes](bug-w4-a-restarting-node-keeps-its-locks.md). Nodes of versions 3 and 4 refuse each other.
- **[The handover's format changed](bug-f2-a-job-went-on-after-losing-its-lock.md)**, so an old mount cannot be reloaded into the new release. So did that of the record of locks under `/run`.
- **[Root's default ports are now 447, and 448 for `join`](bug-p6-port-taken-at-a-reload.md)**, which firewalls must let through. Nodes that exist keep theirs.
- While a program keeps a lock that it has lost, [younger programs whose births the daemon missed](bug-f2-a-job-went-on-after-losing-its-lock.md) can be refused with it. A node in a container, or without root, misses them all.
- `/proc` can show an open file as deleted after a rename, if it [has several names](bug-n5-a-replaced-name-after-crossed-renames.md) or
  [is open for writing without a token](bug-w8-waiting-for-a-dead-nodes-file.md).
- Nodes that map one file through descriptors that can write [take turns at its pages](bug-k2-pages-written-back-whole.md), even to read them. The wire version is now 5, so there is no rolling upgrade.
- An append that begins while its node is out of touch [gives `EINTR`](bug-k3-old-size-and-pages.md), if that node has the file open for reading too.
- Scripts that call `baton join` [must change](bug-p4-token-on-the-command-line.md).
