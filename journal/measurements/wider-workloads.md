# The wider workloads, beside MooseFS and GlusterFS

**Problem.** `shot` and `render` say little about starting Python, mapping textures or listing a growing directory. `baton bench`
has a workload for each. In a first comparison, of three rounds on a quiet 32-core virtual machine, we lost four (p50 and p99 in ms):

| | `python` | `listing` | `tree` | `mapped` |
|---|---|---|---|---|
| BatonFS, at "Journal: large writes after a render, before and after" | 473, 1,098 | 1,180, 1,906 | 2,425, 2,509 | 8.1, 69 |
| the best peer | 313, 373 | 1,008, 1,277 | 1,712, 1,839 | 9.3, 44 |

We then counted each one's FUSE requests with the kernel's tracepoints, and profiled it. Two are now won, and two still lost.

## `python`: which names are at risk

A start made 4,400 `LOOKUP`s. For five seconds after *any* recall in a directory, its young names got no kernel lifetime. But most recalls
only mean that a name is being added, which threatens none of those that are there. And dropping a name is cheap unless a local change holds the
directory's lock. So (`fuse-coherence/src/dentry/unrest.rs`):

- A name that is found is at risk only once another such name has been recalled there: a young one always, an old one if this mount is changing
  the directory too.
- An absence is at risk for half a second after a recall, or for five if this mount is changing the directory.

**A wrong guess.** That cut the median to a third and left p99 where it was. A name that a mount has just made is recalled as soon as anyone
else looks, and we took that for names going. Such recalls no longer count, and p99 fell from 477 to 130 ms.

## `listing`: pages of names alone

The same rule removed its lookups. Then the leader's thread was busy all the time, nearly half of it in finding out that each lister already held
each entry's tokens, and the creates waited behind that. A mount now asks for names only when it had the tokens for the last page
(`client/src/listing.rs`).

The same request cures huge directories. Every entry of `ls -f` used to be granted, cached, built in the kernel and evicted again. Now a
listing stops bringing tokens once it has filled a third of the cache, until a program looks up a name that it skipped. A cold `ls -f` of
844,000 names took 29.0, 31.6 and 32.0 s without this, and 4.2, 4.7 and 4.1 s with it (alternately, five nodes on 14 cores, their disks in memory).

The real `ls -l` does more than the workload: it asks for each file's SELinux label and access control list, a request each. It stops asking
for labels when one is refused as unsupported, so we no longer store them. With that, the new rule for names and
[standing aside](../decisions/speed/standing-aside.md), `ls -l` of 2,000 new files went from 460–960 ms to 63–105.

**What is left.** While a create is under way nobody has the directory's token, and every `stat` in it costs a `GETATTR`. The slowest listings are
on the mount that creates, where each `getdents` also waits for the directory's lock.

## `tree`: four commits, and we keep them

Four fifths of its time in requests is four synced commits for each file, one after another: create, data with times, mode, and unlink. MooseFS syncs none.
A fifth commit returned the write token in the background. It now goes with the times. Requests to shards for real programs, on a tree of 540 files
in 105 directories:

| | `tar x` as root | `cp -a` | `git checkout` | `rm -r` |
|---|---|---|---|---|
| commits in turn for each file | 4 | 3 | 2 | 1 |
| requests before | 3,515 | 3,098 | 1,540 | 755 |
| requests now | 2,957 | 2,499 | 1,445 | 683 |

Nothing saves a commit in the last two; their counts vary with where new directories land, and with how long the run takes.

| Not built | Why not |
|---|---|
| Buffer `futimens` with the writes before it, and a `chown` that changes nothing | It would take `tar` from four commits to two. But another node's `stat` would show the old time after the call had returned. |
| Buffer `chmod` | It must bind every node when it returns. |
| Keep a new directory on its parent's shard | `mkdir` and `rmdir` are 9% of the time, and it would halve that. But a tree made in one go would stay on few shards for good. |
| Recall a directory's names together once `rm -r` has begun | An unlink takes 0.5 ms longer than a create, which is 4% at most. A wrong guess would drop other nodes' cached files. |

## `mapped`: not improved

The slow tasks are the cold ones: 64 faults in turn, each of which the kernel widens to 128 KiB and we fetch from a store. The profile is flat, with
wake-ups, encryption and copies at the top. Fetching the whole of a file that is being touched all over should help, and has not been tried.

## `stat` is not a loss

It seemed to be 3.6 times slower than a local disk, but those two figures came from different runs. On the same 14 cores, one after the
other, a local directory gave 4.1 million a second and the mounts 3.0, with 3.2 and 4.3 µs of CPU for each (one run). After the first few seconds the
programs make next to no requests. The difference is the kernel's own checks on each step of a FUSE path, which a daemon cannot reach.

## The comparison now

Eight mounts with two threads each, for 3 s after 1 s of warm-up, on **14 cores of a 32-core virtual machine whose other cores and disk were busy**
with builds and tests. Its host took no CPU time away. There were three rounds, the peers first in each, and each system ran its workloads one after
another on one cluster. BatonFS is the commit "Journal: warming the kernel's cache, and a storm of readers", with eight nodes and default settings.
`image`, `tail`, `publish` and `tree` ran with `--fsync`, which MooseFS 3.0.117 answers before it syncs. `listing` (10,000 entries) and `tree`
(200 files) ran at `--scale 0.2`, and `mapped` at 0.5. Each peer ran only where an earlier trial had it ahead or close (GlusterFS is 10.3), and CephFS
did not run.

Median (lowest–highest) of the rounds. No run had a wrong answer or an error.

| Workload | System | p50 ms | p99 ms | Tasks a second |
|---|---|---|---|---|
| `listing` | BatonFS | 182 (150–199) | 573 (522–578) | 79 (75–84) |
| | GlusterFS | 868 (811–1,163) | 1,433 (1,170–1,555) | 17.3 (16.0–20) |
| `python` | BatonFS | 100 (99–136) | 131 (130–166) | 160 (116–161) |
| | MooseFS | 332 (252–414) | 485 (293–506) | 47 (37–64) |
| `publish` | BatonFS | 5.4 (4.5–6.4) | 20 (18.7–26) | 2,574 (2,209–2,787) |
| | MooseFS | 16.3 (15.7–22) | 34 (26–34) | 935 (711–995) |
| `image` | BatonFS | 88 (73–91) | 121 (100–128) | 188 (176–215) |
| | MooseFS | 84 (80–150) | 117 (110–176) | 187 (111–201) |
| `tail` | BatonFS | 4.2 (3.7–6.7) | 9.2 (8.0–15.2) | 3,642 (2,271–4,082) |
| | MooseFS | 3.9 (3.6–4.7) | 7.8 (7.1–8.7) | 3,867 (3,342–4,285) |
| | GlusterFS | 5.3 (3.6–6.0) | 9.2 (6.1–10.9) | 2,949 (2,592–4,317) |
| `tree` | BatonFS | 2,130 (1,810–2,474) | 2,970 (2,617–3,603) | 5.3 (5.3–8.7) |
| | MooseFS | 1,737 (1,475–2,441) | 2,691 (1,672–3,331) | 5.3 (5.3–10.7) |
| `mapped` | BatonFS | 15.6 (13.4–29) | 96 (88–112) | 696 (439–815) |
| | GlusterFS | 15.7 (8.7–21) | 67 (38–94) | 757 (591–1,379) |

The rounds differ by up to twice, so only `listing`, `python` and `publish` are clear. `image` was won in the first comparison (86 against 140 ms), and
is level here because MooseFS was faster. A `tree` task takes most of the 3 s, so its rate moves in steps. A create beside `listing` took 6 ms, and 63
on GlusterFS.

In an early trial on an overloaded machine, GlusterFS gave 190 and 250 wrong answers in `publish` (a file missing).
