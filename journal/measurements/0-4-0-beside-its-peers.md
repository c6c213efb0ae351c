# Release 0.4.0 beside its peers

**The question.** No peer had been timed beside 0.4.0, nor as a user who owns nothing. Which targets does the release meet?

[The benchmarks](../../docs/benchmarks.md) have the medians, and [comparison.csv](../../docs/results/comparison.csv) every run, in order. The figures that they replace are in [the tables of 0.3.0](the-tables-of-0-3-0.md) and [0.4.0 beside 0.3.1](0-4-0-beside-0-3-1.md).

| Machine | 0.4.0 was the commit | Rows |
|---|---|---|
| 1 | "Say each known issue by its symptom, trigger and remedy" | The main job, `append`, `locks`, `hotdir`, `storm`, `stat` |
| 2 | "Rename `baton bench faults DIR` to `failures`" | The others, and the main job with access control lists |
| 3 | "Time the other workloads of 0.4.0 beside its peers" | Rested `stream` |
| 4 | "Time streams on a rested disk too" | The ten on small data sets |

Later commits were not timed. 0.3.1 was "Name the mended hang in the changelog", and the baseline "Mount the tree: wire the kernel adapter into the node".

## What we learnt

- **The main job's p99 is 87 ms,** against 4,726 on 0.3.1, 281 on the baseline and 864 on MooseFS. The baseline takes less CPU for it, 152 ms against 173.
- **Most other gains over 0.3.1 are probably the same one,** that another user is now as quick as the owner: `stat`, `python`, `publish` and flat-out `shot`. `query` and writes under `flock` gained too. Rows that wait for commits hardly moved.
- **`pipeline` is the worst loss,** with `listing`. It runs at under a quarter of MooseFS's rate, and 10% below 0.3.1's with the ranges apart. It was not profiled.
- **`locks` is not slower than on 0.3.1,** as the earlier, fewer runs suggested. The ranges overlap.
- **`faults` still has a task of about 1.5 s in every run,** as 0.3.1 has. One run of `preads` on 0.4.0 had one of 1.9 s, and an eighth of the others' rate. The cause is unknown.
- **`render` ran at 349 tasks a second once, and at 111 and 118 otherwise.** The slower rate writes about 360 MB/s of copies, near what [the disk allows after its burst](../decisions/speed/stalled-streams.md). MooseFS, which does not wait for the disk, was steady.
- **We took `stream`'s writes for a regression,** at 242 MB/s against 0.3.1's 372. That row followed others that write, and a quicker system writes more in them. After 25 idle seconds on a fresh cluster it is 1,067 against 1,021, so it was probably the disk. The manual has both. `render` and flat-out `shot` were not repeated so.
- **Two leads rest on little.** The host took 8 and 18% of the CPUs in two of MooseFS's runs of `hotdir`; its quiet run was within 5% of our median. MooseFS's `passes` had a stall of 1 to 2 s in every run of 2 s, and a median wait only 1.3 times ours.

## The ten rows on small data sets

BatonFS loses seven, and is twice the best peer only at `skewed`. No system gave a wrong answer or an error, and the host took at most 3% of the CPUs. Nothing was profiled.

- **`listing` takes 995 ms, against GlusterFS's 231.** [An older build](wider-workloads.md) won it, at 182 ms against 868, with twice the entries and two threads on each mount of a busy machine. 0.3.1 takes 1,286 here, so the loss is older than this release. We do not know how much of it is due to the user who owns nothing, since the owner did not run.
- **`scene` is slower than on 0.3.1,** at 261 ms against 188, with the ranges apart. A run is only one replacement, read once on each mount. The cause is unknown.
- **MooseFS is twice as fast at `cold`, and nearly so at `fresh`.** Its longest read in `fresh` was 38 to 124 ms, and ours 25 to 28. With 10,000 files, `cold` times a mount's first lookups, not a tree too large for the leaders' caches.
- **`tree` did not move.** MooseFS's p50 was 647, 2,687 and 614 ms, so the ratio of 0.49 is uncertain. A task takes most of a run, so the CSV omits its rate and CPU.
- **`mapped` and `textures` hardly separate the clusters.** Four textures fit in memory. By p50 we would lead `textures`, at 89 ms against GlusterFS's 95; the table gives the rate, like most rows that run flat out. Two of our runs had a p99 of 709 ms, as all of 0.3.1's had one near it.
- **One run of `write` on 0.3.1 gave 160 MiB/s,** and the others 682 and 706. The row follows `scene`, which is mostly idle, so the disk had had some rest.

## The rows

Rows in one group shared a fresh cluster, in this order. Each round began with another group or system. `U` is `--user 65534`, with no container.

| Group | Row in the CSV | Options |
|---|---|---|
| 1 | `paced` | `shot --fsync --rate 4 --warmup 10 --seconds 30 U`, with 2,000 cold files |
| | `append`, `locks`, `hotdir` | 4 s, `U`. `hotdir` began with 10,000 entries, and nobody listed them |
| | `storm`; `stat` | 3 s; 2 s after 1, `U` |
| 2 | `owner` | `paced` as root |
| 3 | `passes`, `pipeline`, `python`, `image`, `tail`, `publish` | `--fsync --warmup 1 --seconds 2 U` |
| | `stream` | 256 MiB written and synced on each mount, then read on the next |
| 4 | `preads`, `faults`, `stripes` | as `passes` |
| | `commit` or `bare`, `query` | `--threads 1 --warmup 0.5 --seconds 1.5 U` |
| | `flock` | `write --threads 1 --block-kib 8 --scale 0.004 --fsync --flock U` |
| | `render` | `--fsync --warmup 3 --seconds 5 U` |
| 5 | `tar`, `cp`, `rsync` | one task of 1,000 files, `U` |
| | `tiles`; `read` | `--threads 32`; `--threads 1`. Both `--scale 0.125 --seconds 4 U`, set up through another mount |
| | `flat` | `shot --fsync --warmup 5 --seconds 8 U`, with 12,000 cold files, or 2,000 on 0.3.1 and the peers. Only the local directory read any twice |
| 6 | `acl` | `paced` for 20 s, after `setfacl -m g:65534:rwx,d:g:65534:rwx,d:g:3001:rx,d:o::-` on the root |
| 7 | `cacl` | the same for 30 s, with `cache_acls` |
| 8 | `rested-stream` | `stream`, after 25 idle seconds |
| 9 | `tree` | `--fsync --threads 1 --scale 0.1 --warmup 0 --seconds 2 U` |
| | `pip` | one task of 250 files, `U` |
| | `cold` | `--scale 0.01 --warmup 0 --seconds 1 U` |
| | `listing` | `--threads 1 --scale 0.1 --warmup 0.5 --seconds 1.5 U` |
| | `skewed` | `--fsync --scale 0.1 --warmup 1 --seconds 2 U` |
| | `fresh` | `--fsync --scale 0.1 --rate 400 --warmup 0 --seconds 2 U`. It is paced so that no mount reads a file twice |
| | `mapped` | `--fsync --scale 0.25 --warmup 1 --seconds 2 U` |
| | `scene` | `--fsync --threads 1 --warmup 14.5 --seconds 2.5 U` |
| | `write` | `--fsync --threads 1 --scale 0.125 --seconds 15 U` |
| | `textures` | `--fsync --threads 1 --scale 0.1 --warmup 1 --seconds 2 U` |

- Rows of one mount used a storage node's. `acl` and `cacl` are compared with the owner's runs on the first machine.
- Most of each machine's memory was touched beforehand, since [its first touch is slow](../decisions/speed/first-touch-of-memory.md).
- MooseFS had its default caches, GlusterFS its usual settings for small files, and `ceph-fuse` no page cache, since it reads stale data with one.
- CephFS ran last in its turn, and on the second machine had one cluster for its rows, with `stream` first.
- **Not run, for lack of time:** group 9 at full size or on CephFS, and the empty cells of the table.
