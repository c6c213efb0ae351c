# What the bug fixes cost

**Question.** The fixes in the `bug-*.md` files add round trips, reads of `/proc` and waits. Did they slow the main job?

**Answer.** Yes, greatly. **A paced `shot` task takes 26 times as long, 1.9 s instead of 74 ms, and flat out the cluster does a ninth as many.**
A warm `stat` takes 35 times as long, and a cached read of 4 KiB 134 times. More threads hardly help: 16 of them made 19,000 such reads a second, where they had made 18 million.

*Before* is commit 6737554, and *after* is the commit "Show that three full disks still stop the tree once their ballast is used up (R10)".
[Later commits](#the-last-fixes) were timed apart. The two took turns, three times each, and nothing was tuned. No run of either had a failed call, and `baton bench` found no wrong answer.
The last column compares the medians. It is in bold where the median after is worse than every run before.

| Median (lowest–highest) | Before | After | Times worse |
|---|---|---|---|
| paced `shot`, p50 ms | 73.7 (60.9–78.3) | 1,884 (1,884–1,991) | **26** |
| paced `shot`, p99 ms | 136 (86.5–262) | 1,998 (1,982–2,359) | **15** |
| paced `shot`, CPU ms a task | 190 (160–484) | 1,064 (1,024–1,068) | **5.6** |
| `shot --fsync`, tasks/s | 167 (154–184) | 19.2 (19.2–20.1) | **8.7** |
| `shot --fsync`, CPU ms a task | 56.5 (54.6–60.1) | 371 (369–385) | **6.6** |
| `render --fsync`, tasks/s | 332 (222–381) | 201 (175–202) | **1.65** |
| `render --fsync`, CPU ms a task | 21.6 (20.9–25.9) | 49.4 (48.6–49.7) | **2.3** |
| `mapped --quick`, tasks/s | 1,915 (1,893–1,916) | 1,738 (1,707–1,792) | **1.10** |
| `mapped --quick`, CPU ms a task | 0.19 (0.18–0.19) | 0.32 (0.32–0.35) | **1.67** |
| `storm --quick`, p50 ms | 2.38 (1.76–2.45) | 2.34 (2.08–2.94) | 0.98 |
| `storm --quick`, p99 ms | 3.51 (3.36–4.26) | 3.60 (3.18–3.65) | 1.03 |
| `storm --quick`, CPU ms a round | 12.1 (11.2–12.5) | 12.5 (12.5–13.8) | 1.03 |
| rename a directory, p50 ms | 3.45 (3.15–3.62) | 6.38 (5.87–6.49) | **1.85** |
| `flock`, one write, unlock, p50 ms | 2.90 (2.76–2.95) | 2.81 (2.69–3.04) | 0.97 |
| `flock`, 16 writes, unlock, p50 ms | 4.31 (4.17–4.42) | 19.0 (17.3–19.0) | **4.4** |
| append with `O_SYNC`, p50 ms | 0.93 (0.93–0.99) | 1.08 (0.98–1.10) | **1.16** |
| append and `fsync`, p50 ms | 0.92 (0.88–0.94) | 1.02 (0.94–1.11) | **1.11** |
| warm `stat`, µs | 1.64 (1.64–1.74) | 57.4 (55.6–61.4) | **35** |
| cached `pread` of 4 KiB, µs | 0.74 (0.72–0.75) | 99.2 (91.4–125) | **134** |
| the same in 16 threads, thousands a second in all | 17,880 (17,510–18,713) | 18.9 (17.3–19.1) | **944** |
| read a cached file of 256 MiB, MB/s | 9,654 (9,153–10,097) | 1,105 (1,085–1,181) | **8.7** |
| two nodes store into one mapped MiB, thousands of passes a second | 1,398 (1,360–1,449) | 36.0 (35.4–41.0) | **39** |

We did not time the fixes one by one, or profile. These are the likely causes:

- **`shot`, `render`, `stat` and the reads:** [attributes have no lifetime in the kernel](../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md), which mends X6 and part of N1. So each step of a path
  and each cached `read` is a request to the mount's one thread, and a `shot` task makes 2,000 stats. For a read the daemon also [looks at the caller's stack](../bugs/caches/k3-old-size-and-pages.md).
  An earlier measurement, of the commit "Expected failures: take off four tests whose bugs are fixed, and list the rest worst first", came before that fix, and found neither `shot` nor `render` slower.
- **The stores:** nodes [take turns at a file's pages](../bugs/caches/k2-pages-written-back-whole.md). Before, they stored at the speed of memory, and wrote back over each other's bytes.
- **The rename and the writes under `flock`:** the fixes for [K8](../bugs/caches/k8-dot-dot-is-the-old-parent.md) and [F12](../bugs/fencing-and-locks/f12-a-write-under-flock-was-buffered.md) add a round trip or a commit.

The machine's CPUs waited for their host, in all, 5, 28 and 57 s in the rounds before and 13, 41 and 16 s in those after, each of about 145 s. The first round gave the 262 and the 484.
`render`'s runs before differ widely among themselves, so its ratio is rough. `storm`'s p99 is the worst of just 24 rounds. A cost of a tenth may be noise.

[The comparison with peers](an-older-build-beside-its-peers.md) had another load generator and other settings, and has not been repeated. But its figures for BatonFS's `shot` are close to those *before*,
and its best peers had a paced p99 of 1,191 ms and did 23 tasks a second. So the lead on the main job is probably gone.
Nothing here timed contended locks or appends, `io_uring`, a change of owner or a rebuild, where several of the fixes do their work.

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

The rows from the rename to the appends come from one Python thread on node 0 of the last cluster, after `storm`. Each run gives the median of 200 repeats, or of as many as fitted in 2 s.
The directory is empty and keeps its parent, and node 1 lists it before each rename, untimed. Each write is of 4 KiB, to a file that stays open and that no other node uses.

The last five rows come from a small C program, run as root on that cluster. Each thread makes two untimed passes and then repeats for 2 s, and the figures are means.
The files are in the mount's top directory, so `stat` has the shortest path possible. Each reader on node 0 has its own read-only descriptor. The small reads go round one file of 1 MiB, and the large file is read 128 KiB at a time.
In the last row nodes 0 and 1 each map the file, and in a pass store their own word into each of its 256 pages, with no lock and no `msync` until the end. The figure is the sum of both.

## The last fixes

The commit "Give EIO, not ESTALE, to a walk that cannot follow a move in time (K8)" took turns with those of the last fixes, three times each, on the same kind of machine with eight nodes. Each run was short: 8 s of `shot`,
then 6 s of `render` on the same cluster, and 200 repeats of each call. The ranges overlap in every row, so a cost of a sixth could hide in them.

| Median (lowest–highest) | Before | After |
|---|---|---|
| `shot --fsync`, tasks/s | 20.0 (18.1–20.0) | 17.0 (16.2–20.0) |
| `render --fsync`, tasks/s | 172 (93–210) | 201 (184–210) |
| create, write 4 KiB and close, p50 ms | 2.73 (2.16–3.11) | 2.62 (2.26–3.01) |
| two nodes append and `fsync` in turn, p50 ms | 1.62 (1.50–1.97) | 1.82 (1.81–1.85) |

Their larger costs lie elsewhere, and are in their own files:

- A node with over 4 MiB of pages that a mapping could dirty [commits every write before it returns](../bugs/caches/l1-syncfs-saves-nothing.md), which is 4 to 35 times slower.
- `msync` of scattered pages is [about 15 times slower](../bugs/caches/k17-munmap-did-not-settle.md) once the mapping's descriptor has been closed.
- An `import` that resumes [reads every file on both sides](../bugs/commands/a10-import-skipped-damaged-copies.md).
- `fsync` [waits for another node's write token](../bugs/caches/l5-fsync-left-another-nodes-writes.md), for 10 s if that node has died. A node that has had no renewal for 2 s [fills no pages](../bugs/caches/k14-pages-filled-out-of-touch.md).

## Other costs in speed

These come from the bugs' own files, and were not measured here.

- Each write [through `io_uring`](../bugs/caches/l4-closing-a-direct-descriptor.md) is a commit, as under `flock`. So is every write if the daemon is in another pid namespace than its callers.
- Every lock [reads the taker's status in `/proc`](../bugs/fencing-and-locks/f2-a-job-went-on-after-losing-its-lock.md). While a lost lock stays open, each change on that node costs a walk through `/proc`.
  A daemon also follows every birth of a process on its machine, where it may.
- A truncation or `fallocate` that no `close` follows [waits for other nodes' kernels](../bugs/caches/k3-old-size-and-pages.md), and can take two commits more. So can [an `fallocate` that lengthens a file](../bugs/stalls/w1-stall-of-a-file-that-is-resized.md) that is being read.
- Nodes that map one file through descriptors that can write [take turns at its pages](../bugs/caches/k2-pages-written-back-whole.md) even if they only read. On a loaded machine three such readers made a sixth as many passes.
- The kernel [keeps no access control list](../bugs/caches/k11-old-access-control-list.md), so each check of permissions by someone who is not the owner costs a further request. The figures above are for the files' owner.
- A `chown` [is sent to every mount](../bugs/security/p7c-new-owner-is-refused.md), and waits for the slowest, 2 s at most. On 400 nodes `chown -R` will be much slower.
- A node caches [only one of a file's hard links](../bugs/names/n5-a-replaced-name-after-crossed-renames.md) at a time, and a caller that is hidden from `/proc` pays some 5 ms a lookup to rename or unlink such a file.
- A busy directory sees [more recalls](../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md), and a file that changes too often for a token is looked up at its shard at each use.
- An `open` for writing [recalls another node's write token](../bugs/stalls/w8-waiting-for-a-dead-nodes-file.md) even if nothing is then written. So does a `link` to a file that is open for writing on its own node.

## Costs in availability

These are the larger ones that the bugs' own files record. They were not measured here.

- Even a warm `stat` or a cached `read` [waits while its node's daemon is stopped or reloads](../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md). A mount is also saturated sooner: on an overloaded machine,
  the `pause` trial's p99 at 20 tasks a second went from 1.9 to 16 s. After a suspend, walks [wait 2 s](../bugs/names/n1-late-lookup-revives-a-name.md).
- A thread that is starved of CPU in a lookup [holds up that directory](../bugs/stalls/long-waits.md) on its node.
- While nodes [take turns at a file's pages](../bugs/caches/k2-pages-written-back-whole.md) and also truncate it, single calls have waited 14 to 23 s on a loaded machine. A `read` into such a mapping can give `EINTR`.
- Each storage node holds back [a fortieth of its disk](../bugs/space-and-shortages/r10-three-full-disks-stop-the-tree.md), 32 MiB at most.
- With three of a group's five nodes down or restarting at once, the group [waits for all five or for an operator](../bugs/storage/o3-an-old-disk-votes.md).
  Nodes also wait for an operator [after three disks are lost](../bugs/storage/o1-unmounted-disks-are-erased.md).
- A repair that follows a restart with holders away [reads every shard's list of chunks](../bugs/storage/c2-status-vouches-for-missing-copies.md), and cannot end while any shard is down.
  A write to that trio that was under way is stored again, or gives `EIO` if it was being written through.
- After a restart or a reload, a node's shards [return to it 10 s later](../bugs/stalls/w4-a-restarting-node-keeps-its-locks.md). Each shard's first recall from a dead node
  [takes 100 ms longer](../bugs/space-and-shortages/r9-a-sick-nodes-mount-was-taken-for-dead.md).
- A replica that has outgrown its disk [gives its table up](../bugs/space-and-shortages/r1-filling-the-cluster-stops-it.md), and its node spends up to a quarter of its time trying to fetch it again.
- A `close` or `fsync` of a file that another node has open [takes a round trip more](../bugs/caches/k3-old-size-and-pages.md), or 2 s once if that node has died.
  While a node has a file mapped for writing, other nodes [commit each write to it](../bugs/caches/k2-pages-written-back-whole.md).
- A node that dies during [a large append](../bugs/caches/k6-large-appends-are-torn.md) or [a contended truncation](../bugs/stalls/w1-stall-of-a-file-that-is-resized.md) blocks that file for a lease.
- A change that is under way when a lease ends [gives `EIO`](../bugs/fencing-and-locks/f1-ftruncate-through-a-fenced-descriptor.md). A program must [close a lost lock](../bugs/fencing-and-locks/f2-a-job-went-on-after-losing-its-lock.md)
  before it can go on. Until a fenced descriptor is closed, that node's mappings of the file [raise `SIGBUS`](../bugs/fencing-and-locks/f4-fenced-descriptors-and-the-page-cache.md).
- After a node has been out of touch, a lock or a hidden write that takes its offset from [an inflated size](../bugs/caches/k3-old-size-and-pages.md) gives `ESTALE`, and must be made again.
  Two truncations that meet can give `EIO` if threads on their nodes go on storing into mappings of the file.
- An append that begins while its node is out of touch [is restarted with `ptrace`, or else gives `EINTR`](../bugs/caches/k3-old-size-and-pages.md), if that node has the file open for reading too.
- The mount of a node that is not root [stays dead after a crash](../bugs/fencing-and-locks/f7-files-land-beneath-the-mount.md) until its owner unmounts it, unless its parent directory can be exchanged. For that, such a user's `baton dev` makes `mnt/N` a symbolic link.
- Programs that have mapped a dead mount's files, or were run from it, [are killed](../bugs/names/n4-a-dead-mounts-mapping-stayed-old.md).
- A disk that stalls for 70 s [costs a rebuild](../bugs/space-and-shortages/r2-a-hung-disk-counts-as-sound.md), and on slow disks or links a rebuild [no longer gives way](../bugs/caches/m7-any-traffic-slows-a-rebuild.md) to programs.
- Renaming a directory [waits for the other mounts that have it](../bugs/caches/k8-dot-dot-is-the-old-parent.md): a round trip, or up to 2 s if one has just died.
- Just after a node has fallen silent, reloading or stopping the council's leader [takes up to 3.5 s longer](../bugs/stalls/long-waits.md).
- `baton join` [needs a council with a quorum](../bugs/security/p3-unknown-sessions-and-certificates.md).
- A directory [cannot be moved](../bugs/stalls/w7-a-deep-move-holds-up-all-moves.md) to or from a parent that is more than 2,048 levels down.

## Costs in formats and interfaces

- **The disk format went from 2 to 3**, and a disk in format 2 is refused. The reasons include [the disk's identity](../bugs/storage/o2-another-clusters-disk.md),
  [chunk lengths](../bugs/security/p2-false-chunk-length.md), [lock records](../bugs/stalls/w4-a-restarting-node-keeps-its-locks.md), and new fields in the shard's log for
  [owners](../bugs/security/p1-former-owner.md) and [privileges](../bugs/security/p7a-privileges-survive-a-write.md).
- **The wire version went from 2 to 3**, so old and new nodes refuse each other. Among the new messages are [`Refresh`](../bugs/caches/k3-old-size-and-pages.md),
  [`Invite`](../bugs/security/p3-unknown-sessions-and-certificates.md) and [one for repair](../bugs/storage/c1-repair-deletes-good-copies.md).
- **The wire version then went to 4**, and so did the format of the metadata's state file, for [replicas that have outgrown their disks](../bugs/space-and-shortages/r1-filling-the-cluster-stops-it.md).
  Format 3 is read and rewritten, after which the earlier release refuses the disk.
  The data directory's format went to 4 in the same way, for [a shard's floor under a trio's chunks](../bugs/storage/c2-status-vouches-for-missing-copies.md).
  Wire version 4 also has [two messages for moved directories](../bugs/caches/k8-dot-dot-is-the-old-parent.md), and new fields for [`fsck`](../bugs/commands/a6-fsck-calls-whole-files-lost.md) and
  [restarted nodes](../bugs/stalls/w4-a-restarting-node-keeps-its-locks.md). Nodes of versions 3 and 4 refuse each other.
- **The wire version then went to 5**, for [claims to a file's pages](../bugs/caches/k2-pages-written-back-whole.md), so there is no rolling upgrade from 4 either.
- **The wire version is now 6, and the disk format 5**, for [the times of buffered writes](../bugs/caches/m9-ctime-moves-at-close.md) and [write-offs](../bugs/storage/c6-last-copies-after-a-write-off.md). Formats 3 and 4 are read, with no way back.
- **[The handover's format changed](../bugs/fencing-and-locks/f2-a-job-went-on-after-losing-its-lock.md)**, so an old mount cannot be reloaded into the new release. So did that of the record of locks under `/run`.
- **[Root's default ports are now 447, and 448 for `join`](../bugs/security/p6-port-taken-at-a-reload.md)**, which firewalls must let through. Nodes that exist keep theirs.
- While a program keeps a lock that it has lost, [younger programs whose births the daemon missed](../bugs/fencing-and-locks/f2-a-job-went-on-after-losing-its-lock.md) can be refused with it. A node in a container, or without root, misses them all.
- `/proc` can show an open file as deleted after a rename, if it [has several names](../bugs/names/n5-a-replaced-name-after-crossed-renames.md) or
  [is open for writing without a token](../bugs/stalls/w8-waiting-for-a-dead-nodes-file.md).
- Up to one offset in 500, at or beyond about 2^62, [cannot be written or locked](../bugs/caches/k3-old-size-and-pages.md).
- Scripts that call `baton join` [must change](../bugs/security/p4-token-on-the-command-line.md).
