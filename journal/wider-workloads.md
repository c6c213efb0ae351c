# The wider workloads, beside MooseFS and GlusterFS

**Problem.** `shot` and `render` say little about starting Python, mapping textures or listing a growing directory. `baton bench`
has a workload for each, and we wanted to know where we lose.

**How.** Six nodes and six mounts with two threads each, on 12 cores of a shared 32-core virtual machine, for 4 s after 1 s of
warm-up. The other cores and the disk were overloaded (load average 60 to 300), and there is one run of each in each of two rounds, so
**only a factor of two or more means anything**. `image`, `tail`, `publish` and `tree` ran with `--fsync`, which MooseFS answers before
it syncs. `listing` and `tree` ran at `--scale 0.1`, and `mapped` at 0.25. CephFS was not run.

Median wait of a task in milliseconds, first round and second. The second has bulk grants in busy directories.

| Workload | BatonFS | MooseFS 3.0.117 | GlusterFS 10.3 |
|---|---|---|---|
| `publish` | 10, 9 | 32, 21 | 62, 74, with 190 and 250 wrong answers (a file missing) |
| `python` | -, 555 | -, 447 | -, 613 |
| `tail` | 6.3, 6.1 | 6.9, 5.1 | 4.9, 10 |
| `mapped` | 11, 8.9 | 14, 14 | 9.0, 6.7 |
| `image` | 117, 166 | 107, 102 | 331, 255 |
| `listing` | 793, 1,107 | 503, 453 | 518, 393 |
| `tree` | 2,065, 5,653 | 1,231, 962 | -, 3,204 |

**Where we lose.** `listing` and `tree`, and the slowest tasks of `mapped` (p99 about 120 ms, against 20 to 79 ms). Between the
rounds `listing` went from 6.5 to 11 tasks a second and its p99 from 4.6 to 2.5 s; the peers do 22 to 30, from attribute caches that
may be a second old. `tree` waits for a synced commit at every create, change of attributes and unlink, so it suffers most from a busy
disk. That may explain its second figure, but we have not shown that it does.

**A wrong figure.** The first round of `python` is left out: `python3` on that machine was a version manager's shell script, whose
own start-up was part of every task.
