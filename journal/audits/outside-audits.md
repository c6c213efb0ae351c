# The outside audits

The runs behind the verdicts of [docs/promises.md](../../docs/promises.md), which says what the recorders do. They are not part of this repository.

## For 0.3.0

**Problem.** Attributes had got their lifetimes back, moves were followed by new rules, and the data path had gained threads. A model that had written none of that recorded the promises again, with fresh seeds.
These were debug builds, on eight shared cores beside other clusters, at load averages of 120 to 180. The machine had about 5,000 threads.

| Build | Its last commit |
|---|---|
| D | "Record what the data path gained in the end, and what it missed" |
| E | "Let no write wait for a barrier that it does not need" |
| F | "Take one census for a run of moves out of a directory" |

| Build | Seed | Faults | Operations | Breaches | Median publish by moving directories, for three jobs |
|---|---|---|---|---|---|
| D | 82036 | all 18 kinds | 2,341,167 | X12 2,695; X3 1,232; slow moves 213; K8 12 | 1.9 to 3.0 s |
| 0.2.0 | 82047 | none, 40 s | 68,504 | X12 234 | 0.24 to 0.37 s |
| E | 82047 | the same | 83,100 | X12 191; slow moves 38 | 2.0 to 4.8 s |
| E, with no reader at nice 19 | 82047 | the same | 123,968 | X12 277; slow moves 17 | 2.1 to 4.6 s |
| F | 82047 | the same | 66,497 | X12 162; slow moves 27; a lock wait of 4.05 s | 2.2 to 3.8 s |

Each read everything back and ended with a clean `baton fsck`. Every X3 was on a node that had been killed; the judge labels 28 of them K3. The third and fifth runs are incomplete: neither got as far as reading a replaced file (D9).

**Slow moves are a regression, and are open.** Renames and exchanges of directories on healthy nodes took 4 to 10.2 s, with faults and without. Renames of files were as quick as on 0.2.0.

- Our first guess was the starved reader, for which a move now waits. The fourth run rules that out.
- Our second was the [census of threads](../decisions/design/attribute-lifetimes.md) that a move takes. F takes only one for a run of moves, and is no quicker. Most directories move only once in 40 s, but the job that repeats its moves was as slow.
- In 79 samples of a further run on F, the seven daemons together had on average 0.65 survey threads runnable, 5.5 mount threads runnable, and 1.2 threads waiting for a directory's lock to drop a name.
  So a move may just take more turns of threads that lack a CPU. We did not trace that, or bisect.
- With the machine otherwise quiet, and eight cores for each build, the three medians were 0.26 to 0.43 s against 0.2.0's 0.06 to 0.08, and the longest 2.9 s against 0.3. So load only enlarges it.

That was on the final code, "List the waits that lifetimes and lasting absences bring". So was a run with all 18 faults and seed 90817. Its 3.8 million operations lost nothing, and `fsck` was clean.
It showed X12 2,723 times, old mappings on killed nodes (X3) 2,108 times, and K8 twice on paused nodes. Four renames waited over 4 s beside faults, the longest 4.8 s.

**K8.** All 12 were on a node with no fault of its own, while two others were dead. In the worst, a rename returned after 2.5 s, and `getcwd` gave the old path until the program changed directory 2.7 s later.
That was 8 to 11 s after the two had died. Probably the mover stopped waiting for that mount after 2 s. We did not learn what held the mount up.

**The scripts for old bugs.** Of the 139, 131 found the system right. C1c, C5, O6 and W5 were stopped for lack of time, and have no verdict. Those for admin, security and set-up ran on D, N1 to N4 and O5 to O9 on F, and the rest on E. None was changed.

| Script | What it showed |
|---|---|
| M8 | Its slowest rename took 255 ms, against a limit of 250. |
| R1b | Its unlinks on a full cluster did not end in 60 s, and worked after a restart. Its reads were right. Both this and M8 have failed under load before, and neither was repeated. |
| F10, A19 | Departures. |

The five scripts for the prototypes' deadlocks, stalls and broken lease were right on D. **Not repeated:** blackouts, absences, lapses, the controls, and faults on any build after D.

## After the work on blackouts, reloads and moves

**Problem.** The rules for voting after a restart, for reloads and for following a directory's move had all changed. A model that had written none of them recorded the promises again, with fresh seeds.
These were debug builds, on six or seven cores beside other clusters, at load averages of 75 to 230.

| Commit | Recorder | Seed | Operations | Breaches |
|---|---|---|---|---|
| 77dbda3 | faults, all 18 kinds | 305010907 | 1,381,813 | X12 2,243; X3 922; long waits 4 |
| 7479de9 | faults, all 18 kinds | 373807074 | 823,294 | X12 2,206; X3 1,635; K8 1; long waits 4 |
| 77dbda3 | absences | 763345604 | 52,767 | long waits 42 |

Each read everything back and ended with a clean `baton fsck`. Every X3 was on a node that had been killed. The judge labels 45 of them K3, since they were under 0.3 s late. The K8 was on a paused node.

**Moves beside a node that keeps crashing** broke B21 in both runs. In the second, four renames and exchanges of directories on healthy nodes took 4.1 to 4.75 s.
In the first, one rename took 5.5 s, with three opens behind it, and ended 4.2 s after that fault and a deaf node had begun together. Many calls had by then been waiting for 1.5 s,
around a rearrangement by the council, as in runs ad to ai below. Our guess is that a move's notice and its push each wait for the dead mount. We did not trace it.
That fault alone, once on each build with the second seed and less load, did not show it: such files waited 2.3 s on 7479de9, and 2.0 s on 7130bbc.

**Absences** is a new recorder. Its programs rewrite and read files, append, count under a lock, race to create, rename between directories, and keep a locked file open. Its judge caught each of five kinds of forged answer.
No answer was wrong, and no call failed on a healthy node.

- After a power cut of all five, from which a council seat did not return, every directory served again in 128 s.
- Eight pairs of reloads cost no error or lock. Four were beside an absent node, so that three of five were away.
- In two of those the council lost its leader, though that was neither of the pair, and had one again 2.6 s later. Calls waited up to 5.2 s, which is over the recorder's own limit of 4 s.

**The scripts for old bugs.** All 139 ran unchanged, each on 77dbda3, 3c691f9 or 7479de9, and 134 found the system right. Five had to be run again with the packages or the path that they need, and A18 after its fix. No control was run.

| Script | What it showed |
|---|---|
| M4 | **A regression.** With no fault, `sendfile` gave `EIO` beside a truncating rewrite, in 5 runs of 5 on 7479de9. 7130bbc passed 4 of 4. It looks like [the price of closing Zeros](../bugs/caches/zeros-for-a-preempted-reader.md#beside-a-truncation), but we did not bisect. |
| M8 | Its slowest rename took 364 ms, against a limit of 250. |
| R1b | Its unlinks on a full cluster did not end in 60 s. Its reads were right. Both this and M8 have failed under load before, as told below, and neither was repeated on a quiet machine. |
| F10, A19 | Departures. |

**Not recorded from outside:** `baton recover`, upgrades and imports (D44 to D49).

## For 0.2.0

**Problem.** The gate, the owner of mapped pages and the seal replaced code that every earlier verdict rested on. So a model that had written none of them recorded the promises again.
All runs were on release builds, on seven cores of a shared machine whose load average was 55 to 135, most of them beside another cluster. Seeds were fresh, and no run was repeated to get a pass.

| Build | Its last commit |
|---|---|
| A | "Record the soak of bad syncs" |
| B | "Raise the size of a file that was open for writing through a restart" |
| C | "Describe and test what a write lease still costs out of touch" |

### The recorder of faults

We made its judge stricter in one way: an old mapping on a node that is only stopped no longer counts as a limit. There was none.

| Build | Seed | Faults | Operations | Breaches |
|---|---|---|---|---|
| A | 398179592 | all 18 kinds | 2,008,243 | X12 2,199; X3 365; K8 21; short reads 2 |
| B | 956051255 | 6 power cuts of every node, each with two disks lost | 474,161 | X12 409; short reads 3 |
| C | 639521629 | all 18 kinds | 1,480,188 | X12 2,183; X3 848 |

Each read everything back and ended with a clean `baton fsck`. Every X3 fell while its node's daemon and supervisor were both dead. On healthy nodes the longest wait was 11.4 s for a shared file, and 4.0 s for another.

**Short reads.** The judge called one new: a `pread` began as its node was cut off, waited 15.9 s, and ended at a page boundary before a saved record. We first took it for a hole in the gate, but it is not an old size.
Linux returns what it has copied when a later page fails. To show it, cache the first page of a file of 96 MiB, isolate the node, and read it all at once: that gives 4,096 bytes after 16 s, and the next call `EIO`.
0.1.0 does the same. The other four were `sendfile` calls that ended at a page boundary as their node was killed. The judge labels those K3. It is now a listed departure.

**K8.** One was on a stopped node. The other 20 were one program on a node that had just rejoined: its `chdir` overlapped another node's rename of that directory, and `getcwd` was old, and then gave `ENOENT`,
until the program changed directory 4.6 s later. Probably the survey of working directories that the rename starts ran before the `chdir` had ended, and the next comes within 10 s. We did not prove that.

### What 0.2.0 newly promises

Three small recorders, on five nodes. The first two also ran on 0.1.0, to show that they can fail.

| Recorder | Build, seed | Operations | Wrong | Errors |
|---|---|---|---|---|
| 17 kinds of read, seek, lock and append, and whole tasks, through 15 lapses of 3 or 5 s and two reloads | A, 17390 | 61,307 | 0 | 10 `EPERM` |
| | C, 18286 | 67,105 | 0 | 11 `EPERM` |
| | 0.1.0, 17390 | 63,467 | 998 | 7 `ESTALE`, 2 `SIGXFSZ` |
| The same through four lapses of 14 to 22 s | A, 8657 | 46,400 | 0 | `EIO` and `SIGBUS`, on the victim only |
| Stores into appended records, `munmap`, direct reads into a mapping, and reads beside truncations, with lapses of 3 s | B, 5813 | 176,072 | 0 | 8 `EIO` |
| | C, 5772 | 88,671 | 0 | 9 `EIO` |
| | 0.1.0, 5813 | 112,007 | 1,232 old after `munmap`; 89 stores and 7 direct reads lost | 0 |
| Eight ways to make a name at the mount point, through 12 stops, kills, lazy unmounts and reloads | A | 46,525 | 0 lost, 0 beneath the mount | while it was not mounted |
| | C | 50,544 | 0 lost, 0 beneath the mount | the same |

Every `EPERM` was a `copy_file_range` of the saved tail of a growing file. That waited on 0.1.0, so it is [the gate's price](../decisions/correctness/a-gate-instead-of-false-sizes.md), and a lapse of 3 s can fail such a task.
Every `EIO` beside stores was for a direct read into a page that another node took, which 0.1.0 loses in silence.
The first run of the last recorder found 1,339 names beneath the mount. That was our mistake: it used `baton dev down`, which lifts the seal on purpose, as one of its faults.

### The rest

- On B, 61 of the 62 scripts for old bugs in caches, the client, fencing and the mount found the system right. The other is F10. The scripts for the two deadlocks and the broken lease were right on B and C.
- On B, paced `shot` on eight mounts made 124 tasks with no error and no wrong answer.
- Not repeated: the probes, the soak and the run at scale, below.

## Up to 0.1.0

| Run | Commit | Seed | Faults | Operations | Breaches |
|---|---|---|---|---|---|
| a | a885b0b | 606930758 | all 18 kinds | 3.6 million | K8 3,144; X3 2,104; X12 1,553; K3 12; K2 5 |
| b | a885b0b | 752529753 | power cuts of every node, each with two disks lost | 0.4 million | K8 387; X12 274; K3 2 |
| c | a885b0b | 119523595 | none | 0.7 million | K8 983; X12 516 |
| d | e9546af | 656659847 | all 18 kinds | 4.0 million | K8 3,552; X12 1,877; X3 1,165; K2 17 |
| e | c300e8d | 915075688 | all 18 kinds | 1.8 million | K8 3,357; X12 1,526; X3 844; K2 7; a long wait 1 |
| f | c300e8d | 1071647538 | as in b | 0.3 million | X12 332; K8 243 |
| g | c300e8d | 465363603 | none | 0.4 million | K8 907; X12 577; K2 4 |
| h | 3771307 | 386733620 | none | 0.5 million | X12 530; K8 11; long waits 6 |
| i | 3771307 | 536619121 | all 18 kinds | 3.2 million | X12 1,803; X3 1,461; K8 152; K2 16; a long wait 1 |
| j | d570eff | 974122658 | all 18 kinds | 2.4 million | X12 1,855; X3 499; K8 142; K2 6 |
| k | d570eff | 142142264 | as in b | 0.5 million | X12 412; K8 12 |
| l | d570eff | 451093590 | none | 0.8 million | X12 566; K2 3 |
| m | 01df49f | 498109484 | all 18 kinds | 4.3 million | X12 1,738; X3 1,026; K8 181; K2 3 |
| n | ed88859 | 879581054 | all 18 kinds | 2.6 million | X12 1,862; X3 1,614; K8 142; K2 10 |
| o | ed88859 | 314617025 | as in b | 0.5 million | X12 364 |
| p | ed88859 | 684581025 | none | 0.7 million | X12 714; K2 15 |
| q | 941e59d | 780762984 | all 18 kinds | 1.1 million | X12 2,001; X3 351; K8 116; K2 73 |
| r | 941e59d | 229456224 | as in b | 0.3 million | X12 357; K8 6 |
| s | 941e59d | 333346340 | none | 0.9 million | X12 546; K2 2 |
| t | a0e5d6b | 383855834 | all 18 kinds | 1.2 million | X12 1,679; X3 1,458; K8 7 |
| u | a0e5d6b | 309773638 | as in b | 0.9 million | X12 256 |
| v | a0e5d6b | 36008171 | none | 0.8 million | X12 533 |
| w | 2005a3d | 278361541 | all 18 kinds | 1.0 million | X12 2,151; X3 877; long waits 19; K8 15 |
| x | 2005a3d | 65556021 | as in b | 0.1 million | X12 173; long waits 9; late to serve 3; K8 2 |
| y | 2005a3d | 730072411 | none | 0.2 million | X12 512 |
| z | ec51172 | 376376010 | as in b | 0.3 million | X12 419; K8 6; a short `sendfile` 1 |
| aa | ec51172 | 854462021 | none | 0.5 million | X12 729 |
| ab | 02490b9 | 627808590 | as in b | 0.4 million | X12 338 |
| ac | 02490b9 | 1047608014 | none | 0.6 million | X12 665 |
| ad | b267878 | 301363631 | all 18 kinds | 1.8 million | X12 1,622; X3 1,011; K8 23 |
| ae | b267878 | 169830381 | as in b | 0.3 million | X12 215 |
| af | b267878 | 864758347 | none | 0.4 million | X12 484 |
| ag | 221ee93 | 373199639 | all 18 kinds | 2.4 million | X12 1,874; X3 643; K8 6 |
| ah | 221ee93 | 94976327 | as in b | 0.2 million | X12 318 |
| ai | 221ee93 | 907880688 | none | 0.7 million | X12 473 |
| aj | fbe4293 | 159643391 | all 18 kinds | 8.5 million | X3 1,698; X12 964; K8 2 |
| ak | fbe4293 | 690469207 | all 18 kinds | 2.9 million | X12 2,140; X3 1,462; K8 2 |
| al | fbe4293 | 356851765 | as in b | 0.9 million | X12 360 |
| am | fbe4293 | 567308601 | none | 1.0 million | X12 560 |
| an | e43a9e7 | 355126446 | all 18 kinds | 4.6 million | X12 2,273; X3 1,602; K8 4; a short `sendfile` 1 |
| ao | e43a9e7 | 784301782 | as in b | 0.7 million | X12 450 |
| ap | e43a9e7 | 15368498 | none | 1.5 million | X12 502 |
| aq | a6f3376 | 352527371 | all 18 kinds | 1.9 million | X12 2,070; X3 1,199; K8 6 |
| ar | a6f3376 | 587612740 | as in b | 0.2 million | X12 407 |
| as | a6f3376 | 316878714 | none | 0.3 million | X12 854 |
| at | 8713fb2 | 369546292 | all 18 kinds | 4.1 million | X12 1,902; X3 1,703; K8 4 |
| au | 8713fb2 | 92191778 | as in b | 1.0 million | X12 377 |
| av | 8713fb2 | 134079068 | none | 1.6 million | X12 558 |
| aw | 5829a09 | 976706090 | as in b | 0.4 million | X12 825 |
| ax | 5829a09 | 328062671 | none | 0.9 million | X12 947 |

Each read everything back and ended with a clean `baton fsck`. X3 counts old mappings on a node whose daemon and supervisor were both dead or stopped. Every K2 followed an `msync` that
overlapped another node's write to the same bytes, with no lock. K3 was a `sendfile` with an old end, and has not shown since its truncations were mended after run c. Two thirds or more of the K8 in runs i, j, m, n and q were on a node whose disk was full or frozen, which has been mended since. Those in t were all beside a fault.

The [*long waits*](../bugs/stalls/long-waits.md) have no id. From run e on, the machine's load average was in the hundreds. In e and in i one rename waited about 4.6 s, while one node reloaded and another failed. The likely cause of that has been mended since run s.
In h six opens of two just-published files waited up to 5.1 s with no fault; a reader at nice 19, starved, was probably in their way.
In j, calls on healthy nodes' own files waited 5.1 s when one node fell silent and another crashed 2.9 s later. The judge counts its 4 s from the second fault, so it saw no breach.

Runs w to y met a load average of 1,400. In x, opens waited up to 7.3 s behind the starved reader. In w a whole mount twice stood still for about 4 s, and we do not know why.
Run x is incomplete, since one kind of read never succeeded. Its three nodes that were *late to serve* were saving files within 4 s of their restart, but the recorder had not restarted the one
program that it judges that by. The `sendfile` in z stopped at the end of a page when its own node lost power during the call. K2 has not shown since its fix, which run w was the first to have.

Runs ad to ai also had busy cores. Every K8 in them was on a node that was, or had just been, paused or cut off. No mount stood still as in w.
But calls on several nodes often waited about 2 s in the seconds after a node had come back, mostly just after the council had rearranged replicas or leaders. We have not traced why.
In ag the returning node was killed 2 s into such a wait, and calls on unrelated files took up to 4.8 s in all. As in j, the judge counts from the kill, so it saw no breach.

Runs aj to am were on a debug build. Each of their four K8 came within 0.4 s of the end of its own node's pause, and each X3 during its own node's fault. No call gave `ESTALE`,
and none on a healthy node waited over 3.0 s for a file that no victim held.

Runs an to ap were on a release build. Three of their K8 came within 1.3 s of the end of their own node's pause or partition. The fourth was on a healthy node, 0.27 s after a rename that its calls had raced, while a link between two others was cut.
The `sendfile` stopped at the end of a page as its own node was killed, as in z. While one node was cut off and another kept restarting, each holder of one lock took 2 to 4 s to save its change, so the fifth in the queue waited 19.7 s.

Runs aq to as were on a release build too, at load averages of 170 to 870. Every K8 was on a healthy node, within 1.2 s of one of two renames that had each taken the full 2 s. One came while another node was deaf, and the other 3 s after a pause had ended.
Each X3 was during its own node's fault. No call gave `ESTALE`, and none on a healthy node waited over 3.2 s for a file that no victim held, or over 12.3 s for any.

The three runs on 8713fb2 were on a release build, at load averages of 60 to 860. Each K8 came within 0.7 s of the end of its own node's pause or partition, and each X3 during its own node's fault.
No call gave `ESTALE`, and none on a healthy node waited over 3.3 s for a file that no victim held, or over 10.9 s for any.

Runs aw and ax were on a debug build, and 5829a09 has had no run with all 18 kinds of fault. Run aw is incomplete: it never tried to read a replaced file through an old descriptor (D9),
since no program lived long enough between power cuts to get that far.

Runs on earlier commits found the bugs that led to earlier fixes, and no verdict rests on them.

- **The 126 scripts that first showed the bugs** were last run all together on a6f3376, on very busy cores. 124 found the system right. So did all 118 controls, which leave the trigger out, when they were last run together, on b267878. The 54 controls for caches, fencing, the client, O2a and P3 were run on a6f3376 too, and were right.
  - F10 shows a bug that is open. L1's script, which calls `syncfs`, is now right.
  - R1b allows 60 s for 14,400 unlinks on a full cluster. It ran out of time in both runs here, and so did 47d92d7 beside the second, at load averages over 600. The unlinks were freeing space, and nothing was lost.
    It was right on b267878 and ed88859, but ran out of time on d570eff and in four of five runs on 01df49f.
  - O2a, P3 and their controls cannot join a node as they stand. Their results are from copies that were adapted, for `--token-file` and for the new port.
  - M8 allows 250 ms for its slowest call, which took 135 here and 172 on b267878. On earlier commits it took 217 to 354 ms, and so failed in three runs of four. The bug made it 1.9 s.
- Two more runs on 221ee93 with no faults, of 300 s each (seeds 993059462 and 1059088158), showed only X12.
- **soak** is `baton check run soak --seconds 1800`. It passed with seed 2252841527 on a885b0b, with only its judge [mended](../decisions/testing/judging-half-an-hour.md): 92 faults and 3.7 million calls on very busy cores, and everything read back.
  It passed again with seed 477138374 on e9546af. The machine was so overloaded then that the render job fell up to 111 s behind.
  And it passed with seed 3933153803 on 281b111: 103 faults and 5.1 million calls. It has not been run on a quiet machine.
- **probes** are short scripts for rows that the recorder does not reach, each run once on 941e59d, from outside. A verdict says what its probe did if that is less than the row.
- **scale** is one run on b267878, with 80 nodes on a busy machine of 32 cores. In a storm beside a directory that all were adding 39,000 entries to, the slowest task took 42 ms. A holder of 20,000 dirty files paused for 15 s:
  its files waited 10.9 s, others 2.9 s, and none of its writes landed. A second node died with 134 MB of a rebuild to go, and the data was safe again about a minute later. No answer was wrong, and no call failed on a healthy node.
- **Rarer faults** were each tried a few times on a885b0b, most under this repository's recorders: outages of a majority for 25 to 70 s, three to five disks filled in mid-commit, a disk whose reads hang, a drain into nearly full disks,
  callers in their own pid and user namespaces, a second live copy of a node's disk, and `io_uring`. They found [F12](../bugs/fencing-and-locks/f12-a-write-under-flock-was-buffered.md) and
  [L4](../bugs/caches/l4-closing-a-direct-descriptor.md), which are fixed, and no other loss. They also showed three ways to get errors:
  - A plain write through `io_uring` often gives `ESTALE` while another node is lengthening the file (K5).
  - When another program takes all the room on three disks of five at once, the whole tree can stall, reads too, until the room is back. That is R10. Its worst form was new after a885b0b, and has been mended.
  - Of two live copies of a node, one soon stops storing, but their mounts keep ending each other's leases, so both give `EIO` often.

## For 0.3.0, again

This was after quotas, limited and transient mounts, and the fixes of N13, N14, K8, K11, M11 and the suspend. Models that had written none of those did the testing, on a machine whose load was 65 to 125. None of it ran on the very last commit.

| Check | Result |
|---|---|
| The audit: seed 218718527, 18 faults | 1,733,599 operations succeeded, nothing was lost, and `fsck` was clean. Beside the departures X3, X12 and K8's, it found [K8 with no fault, and slow moves](../bugs/caches/k8-timers-and-slow-moves.md#what-the-next-audit-found). |
| The bug cases | 63 of 139 gave a verdict, all right, C5 and C1c among them. The rest were not run. |
| 54,863 fresh simulator seeds | All passed. Only 8,152 were on a build with transient mounts and quotas, and no seed sets a quota. |
| A dense mix of directories' renames, which had shown N14 in 6 runs of 10 | Right in 8 runs of 30 s, after the changes to moves. |
| Quotas and `du` beside a walk: 1,260 random changes, with kills, pauses and reloads | All 21 comparisons matched. With hard links across a quota's edge the count was one short, as the manual says. |
| Overshoot: 45 runs with one to six writers | At most 20 MiB. Only the tree that was over got `EDQUOT`. |
| `du` of 589,746 names, on tmpfs | 0.75 s. |
| A read-only mount, remounted for writing | All 11 kinds of change gave `EROFS`. |
| 51 transient mounts, ten of them killed | Every append was kept. |
| 62,000 whole-file reads beside 309 rewrites | No wrong byte. Only 30 s of it had writes and faults, so it is weak evidence for the disk cache and prefetch. |
| Upgrades: 0.2.0 and back under a render; format 5 after a crash; format 2 by import | Whole. |
| Format 5 after a clean stop | **It failed once,** and was whole the second time. |

**That failure** was "a release changed disks that it refused", where the new release will not start without `fanotify`. The script does not name the file. Node 0's identity was still of format 5, and no data file's times were later than the old release's last line.
So our guess is that the first hashes were taken while the old release was still stopping. That is not shown, and the second run does not clear it.

**A `SIGTERM` during a reload is lost.** A node ran on until it got a second one. By reading, `await_ending` has caught the signal but does not look at it before the `exec`. It is not mended.

Not run: the soak of 1,800 s, the fuzzers under libFuzzer, and a transient mount that is paused, drained and then woken on real nodes.

### K25

In the last full run, `a_foreign_read_into_a_mapping_outlasts_a_call_that_saves_stores_or_is_reported` failed. Both of its files had lost their pinned pages within a second of the mount's start, and `msync` reported that with `EIO`.
The logs show no fault. It then passed 153 runs of 153, sixteen at a time, and 152 of 152 without the fix of K24, so we kept that fix. Our guess is a purge of every file at a shard's first terms. The test is unchanged, and must still pass.

## After the first fixes of 0.3.1

The recorder of faults ran once, on the commit "List two false errors that a loss's record can give after a restart" (seed 938732166, 1.6 million operations). It shared the machine with the whole test suite, at a load of up to 300, so its waits say little.
No saved data was lost, and `fsck` was clean. It failed all the same:

| Breach | Times | What it is |
|---|---|---|
| X12; X3 | 2,401; 1,242 | Known. |
| Renames, and one lock, waited too long | 319 | Nearly all are moves of directories. The longest took 20 s, with no fault. |
| `fsync` or `msync` gave `EIO` within seconds of its node's restart | 4 | New. The logs show reports of what [the dead mount had left unsaved](../bugs/caches/user-1-an-exit-used-up-the-error.md) at those times. Whether each was a true loss, or [owed-3](../bugs/restarts/owed-3-false-errors-after-a-restart.md), was not traced. |
| `sendfile` ended before a saved record | 1 | At the instant when its node lost power, so probably the known short read. |

`scripts/test-upgrade --only last` passed on that commit: a cluster of 0.3.0 opened whole after a crash, and was upgraded under a render. The older formats' trials were not run.

## For 0.4.0, after short leases and deferred fences

The recorder of faults ran once, on the commit "Say once in the changelog what prefetch and absences do" (seed 31057, 4.2 million operations). It shared the machine with builds and tests, at a load of about 100, so its waits say little.
No saved data was lost, and `fsck` was clean. It failed all the same, in kinds that the runs above had shown:

| Breach | Times | What it is |
|---|---|---|
| X12; K8 | 2,436; 2 | Known. |
| Renames waited too long | 75 | Nearly all are moves of directories. The longest took 22 s, from the start of a reload, and was not traced. |
| `fsync` or `fdatasync` gave `EIO` on a node that had been struck before | 4 | The two that we looked at came 5 and 9 s after its restart, where the log reports writes that the dead mount had left unsaved. Whether each was a true loss was not traced. |

Three models that had written none of the changes tested them for half an hour each.

| Part | Right | Found |
|---|---|---|
| Fences, turnover, purges and locks | None of 420 late changes from 21 fenced mounts was applied, and none of 820,000 looks was stale | Two wrong sentences in the manual |
| Short leases, appends, absences and prefetch | 2.2 million reads across 6,292 changes, and 11,250 appends | A hole in confined access control lists, which were removed; a takeover that a pause ended |
| `baton mirror`, `park` and drains | 236 random rounds with 290 kills | Seven bugs of the mirror, three of which lost data in the copy |

They also read the changed tests. One is narrower than it was: `room::buffered_writes_wait_for_a_dead_store…` no longer kills the council's leader by chance, and no test asserts that no accepted write is lost then.
A model that had not written it read the later change to `recover.rs`. It deletes the mirror's snapshot before the last `fsck`, as the runbook says, and keeps every assertion.

Leads that nobody followed: twice, a second crash beside a locked directory gave `EIO` in other directories; and a starved NFS gateway on an emulated Linux 6.1 gave `EIO` with "cannot refresh a file".
Not tried on real nodes: batched renewals beyond 512 mounts, and censuses through relays.

## For 0.4.0, on the released code

The recorder of faults ran once on a quiet machine, with a release build of "Plot the ten rows on small data sets too" (seed 87358697, 4.2 million operations). For lack of time it dealt 10 of its 22 kinds of fault, in three minutes:
a power cut, a kill, two pauses, two isolated nodes, a cut link, a restart, a reload, an empty disk and an old one. No saved data was lost, `fsck` was clean, and no call waited too long. It failed all the same:

| Breach | Times | What it is |
|---|---|---|
| X12 | 376 | Known: the position after racing appends. |
| K8 | 2 | Known: an old `getcwd` on the paused node. |
| `msync` gave `EIO` on a healthy node, 10 s after another's power cut | 1 | Its log says that another node may have lost writes to the file. That is [L5's rule](an-audit-of-eight-features.md#two-reports-of-another-nodes-death). We did not trace whether any were lost. |
| `msync` gave `EIO` on a node that had been restarted | 1 | Its log says that the last mount ended with unsaved writes to two files, and has two such errors. We did not match the files. |
