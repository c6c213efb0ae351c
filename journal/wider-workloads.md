# The wider workloads, beside MooseFS and GlusterFS

**Problem.** `shot` and `render` say little about starting Python, mapping textures or listing a growing directory. `baton bench`
has a workload for each, and we wanted to know where we lose.

**How.** Eight mounts with two threads each, on a 32-core virtual machine that ran nothing else, for 3 s after 1 s of warm-up. There
were three rounds, the peers first in each, and each system ran its workloads one after another on one cluster. BatonFS is the commit
"Journal: large writes after a render, before and after", with eight nodes and default settings. `image`, `tail`, `publish` and `tree` ran
with `--fsync`, which MooseFS 3.0.117 answers before it syncs. `listing` (10,000 entries) and `tree` (200 files) ran at `--scale 0.2`,
and `mapped` at 0.5. GlusterFS 10.3 ran only where an earlier trial had it ahead, and CephFS did not run. The machine's CPUs waited 42, 5
and 9 s for their host in the peers' turns, and 1, 0 and 4 s in ours, so the first round flatters us.

Median (lowest–highest) of the rounds. No run had a wrong answer or an error.

| Workload | System | p50 ms | p99 ms | Tasks a second |
|---|---|---|---|---|
| `publish` | BatonFS | 9.1 (8.6–9.2) | 26.6 (26.2–28.5) | 1,567 (1,555–1,664) |
|  | MooseFS | 19.6 (18.2–25.7) | 27.9 (26.2–39) | 802 (604–857) |
| `image` | BatonFS | 86 (85–106) | 106 (102–142) | 190 (153–191) |
|  | MooseFS | 140 (138–145) | 155 (154–173) | 114 (109–115) |
| `tail` | BatonFS | 4.4 (4.0–4.4) | 7.5 (7.3–8.4) | 3,532 (3,483–3,859) |
|  | MooseFS | 4.1 (4.0–4.4) | 6.3 (5.7–7.3) | 3,794 (3,514–3,970) |
|  | GlusterFS | 4.7 (4.3–5.1) | 7.6 (6.9–12.9) | 3,387 (3,111–3,552) |
| `mapped` | BatonFS | 8.1 (7.9–11.6) | 69 (65–79) | 1,095 (836–1,106) |
|  | MooseFS | 10.3 (10.1–10.5) | 61 (57–63) | 1,050 (997–1,053) |
|  | GlusterFS | 9.3 (8.7–9.7) | 44 (41–45) | 1,237 (1,210–1,344) |
| `listing` | BatonFS | 1,180 (1,114–1,196) | 1,906 (1,702–1,994) | 15.3 (15.3–15.3) |
|  | MooseFS | 1,090 (1,057–1,221) | 1,174 (1,123–1,401) | 16.0 (16.0–16.0) |
|  | GlusterFS | 1,008 (889–1,016) | 1,277 (1,065–1,445) | 17.0 (16.3–17.3) |
| `tree` | BatonFS | 2,425 (2,212–2,441) | 2,509 (2,471–2,601) | 5.3 (5.3–5.3) |
|  | MooseFS | 1,712 (1,401–1,720) | 1,839 (1,614–1,854) | 10.7 (10.7–10.7) |
| `python` | BatonFS | 473 (461–545) | 1,098 (1,049–1,123) | 31 (26.7–34) |
|  | MooseFS | 313 (307–342) | 373 (354–373) | 51 (48–52) |

A `listing` or `tree` task takes a large part of the 3 s, so their rates move in steps; compare their waits.

**We win** `publish` and `image`, and `tail` is level. **We lose** the other four.

- **`python`**, by 1.5 times at the median and 3 at p99. The run falls within five seconds of writing the modules, and
  [names that young](busy-directories.md) get no kernel lifetime in a directory that has just had a recall. On another machine we counted
  4,300 `LOOKUP`s for each start then, and none after 7 s. An older tree should do better, but we have not timed one beside a peer.
- **`tree`**, by 1.4 times. A file costs [four synced commits one after another](busy-directories.md), and MooseFS syncs none.
- **`listing`**, by a sixth at the median and a half at p99. The peers answer from attribute caches that may be a second old.
- **`mapped`**, at p99, by 1.6 times, and by a tenth in its rate. Its median is no worse. We have not profiled it.

**The earlier trial** had one run in each of two rounds, on an overloaded machine. There `listing` and `tree` lost by a factor of two
or so (once, six), which led to the work on [busy directories](busy-directories.md). GlusterFS gave 190 and 250 wrong answers in
`publish` (a file missing). One round of `python` was void: `python3` on that machine was a version manager's shell script, whose
own start-up was part of every task.
