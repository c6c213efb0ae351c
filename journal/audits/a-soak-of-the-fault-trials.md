# A soak of the fault trials before 0.4.0

**Problem.** Fault trials had failed twice in CI, once for [no known reason](../bugs/storage/a-stalling-disks-trial-failed-once.md) and once for [a bug of the checker](../bugs/commands/two-recorders-drew-the-same-versions.md).
We ran them for 80 minutes with fresh seeds, to find what else could fail one.

**Result.** None of 127 runs broke a promise, so nothing was changed. That is too few to rule out a rare failure: no failure in 87 whole trials puts the rate below 3.4% a trial, at 95% confidence, and CI runs 38.

## What ran

All were debug builds on Linux 7.3, in the tests' sandbox. Two or three ran at once on eight cores, of a machine whose load average was 44 to 510. None ran on 6.18.

| Runs | Faults | Calls on healthy nodes | Failures |
|---|---|---|---|
| 87 whole trials, with the options of `faults.rs` | 225 | 8,965,028 | 0 |
| 40 narrowed runs | 413 | 3,161,834 | 0 |

| Whole trials of each | Scenarios |
|---|---|
| 5 | `upgrade` |
| 4 | `crash-loop`, `power-cut`, `random`, `wipe-twice` |
| 3 | `blackout`, `cancel`, `flap`, `hung-disk`, `known-death`, `one-way`, `operate`, `overlap`, `roll-back`, `slow-disk`, `starve`, `tangle`, `wipe` |
| 2 | `bad-disks`, `cut-link`, `failed-syncs`, `full-disk`, `isolate-one`, `isolate-two`, `kill-one`, `kill-two`, `lost-writes`, `pause`, `resize`, `split` |
| 1 | `blinking-holder`, `saturate`, `stalled-holder` |

Of those, 22 were before the checker's fix, 20 had it, 31 had slow start too, and the last 14 also had "Let a new local cluster's leaders settle before it is ready".

**The narrowed runs** used a patch to the checker that was not kept. Four of the five earlier failures of trials that `failed-seeds.txt` lists were `ESTALE` from races of names, reads or appends.
So each recorder ran only one to three kinds of program, in most runs with its rests cut to 20% or 3%, beside one render task a second.
In 33 runs twelve short faults came 3 s apart: pauses of 2 to 5 s, reloads, restarts, flapping links, crashes and kills.
Seven aimed at X12, with the appenders under `blinking-holder`, `flap`, `hung-disk`, `slow-disk`, `split`, `starve` and `upgrade`. The promises of the programs that were left out were untested.

## What came nearest

The nodes' logs of all but the first three runs were searched for warnings.

| Seen | Where | Why no trial failed |
|---|---|---|
| [X12](../bugs/caches/x12-position-after-a-lapse.md): an append was refused, on three nodes | Two of three `blackout` trials, as a majority returned after 15 s | An outage excuses errors. No append was refused in any other scenario, `starve` included. |
| Renames of directories took up to 17.4 s | A narrowed run with rests of 3%, beside reloads and pauses, at a load of about 300 | The limit is 30 s. It was not traced, and is probably [the queue for turns](../bugs/stalls/long-waits.md). |
| A call waited 17.1 s for a victim's file | `overlap` | The target for two failures is 20 s. |
| A cluster took 13 s to serve again | `power-cut` of all five | The limit is 30 s. |
| "cannot set the kernel's size", once | `upgrade`, on a node that was being stopped | That node's calls may fail. |
| Nodes had no gate | One `resize` and two narrowed runs. Other clusters had the machine's 128 fanotify groups | Trial nodes mount without one. Those runs tested less. |

The blinking holder's disks held 11 GB halfway through a run that took 259 s. A trial that is slow writes more, so four at once need tens of gigabytes.

## Still unexplained

The stalling disk's failure did not come again in four runs. Every trial then ran the risk of the checker's bug, about 1 in 700, so that is one possible cause. Its message was lost, and we cannot tell.
The [outside audits'](outside-audits.md) rename of 22 s and their errors from `fsync` after a restart were not traced either.
