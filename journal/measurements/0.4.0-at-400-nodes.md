# Release 0.4.0 at 400 nodes

A tester (a model) made this run. 400 nodes ran on 80 virtual machines of five cores, with round trips of 2 ms or more, default settings and a plain release build. Each figure is one run, on one cluster, unless it says otherwise.
The hosts took a tenth of the CPU in all, and half of it from the worst machine. The drills are those of `scripts/farm`, with one in which every mount makes a call at one instant, and a job on each mount that shares nothing.
Smaller runs confirmed the causes of farm-1, 2 and 4 with counts. [SURGE-3](../bugs/stalls/surge-3-a-busy-directory-after-a-new-term.md) is probably farm-3's.

## farm-1: 400 nodes open one file that has an `x` bit for writing, and its shard collapses

No fault is needed. Python's `os.open(path, O_CREAT)` makes such files, and so do Samba's defaults and `chmod -R 777`. It has been [fixed](../bugs/stalls/farm-1-every-writer-asked-every-other.md) since.

| Every mount at one instant | Mode 644 | Mode 755 |
|---|---|---|
| appends one line | done in 1.2 s | **31 s**, and 2 `EIO`; in a second run 18 s, and **202 of 400** `EIO` |
| appends on four threads | 1,759 a second, no error | 27 a second, and **2,420 of 3,451** `EIO` |
| raises a counter under `flock` | no error (farm-4) | **273 of 400** failed; in another run none did, but all stood still for 38 s |

No confirmed record was lost or repeated, and no counter value was given twice.

**Cause, by reading and from the slow waits.** To give `ETXTBSY`, each open for writing has the leader ask every other mount that has the file open, twice: 320,000 questions (`admit_use`, `crates/shard/src/leader/programs.rs`).
Rounds are shared only among callers that run the file. Look for the same square wherever one request makes the leader ask all holders.

## farm-2: a swamped leader blames the mounts, and the whole farm loses its caches

In farm-1 the leader took its own backlog of unsent questions for the mounts' silence. The council logged "revoking the read tokens of a session that missed a recall" for nearly all 400 sessions at once, over a dozen times in 40 s.
So trouble with one file voided every mount's tokens on all shards. The shard also passed among its five replicas, and some declined to lead because "many mounts cannot reach this node's shards".

## farm-3: more load gives less work

`render --fsync` flat out creates, renames and unlinks in one directory. No call failed.

| Threads on each mount | 1 | 4 | 16 |
|---|---|---|---|
| tasks a second | 358 | **185** | **209** |
| the median task, s | 1.0 | 8.5 | 22 |
| the longest | 8.3 | 16 | 42 |

Mounts waited for three different leaders of that directory in each of the last two runs. Plain creates do not do this: `hotdir` made 2,450 a second on one thread beside `storm`, and 3,640 on eight, with a p99 of 1.2 s.
`shot` at 300 tasks a second, on a tenth of its files, did 185, and had fallen behind before two leaders were killed in it.

## farm-4: a lock passes among 400 nodes 17 times a second

Each thread opens a file of mode 644, takes `flock`, reads, writes, syncs and closes. The median wait was 20 s. Twenty nodes with two threads each did 25 a second. A hand-over takes seven round trips in a row, four of them for an `fsync` with nothing to save.

## What held

| Drill | Result |
|---|---|
| The checker under `shot`, with a kill, a wipe, a stalled holder of 20,000 files and two leaders' deaths | Every promise kept in 778,124 calls. The victims' files waited 10.7 s, and others 3.3 |
| Three deaths under `shot`, the second during the first's rebuild | No failed call or wrong answer in 17,992 tasks |
| A power cut of all, after which two nodes stayed dead | Mounted in 70 s, and safe in 132. All 140,679 files in the ledgers were right, and later `fsck --quick` found all well |
| A job on each mount that shares nothing, all along | No wrong answer, and errors only on victims. Calls of over 4 s on 17 mounts, up to 23 s during farm-1 |

## Where `shot`'s time went

90 tasks a second from cold, for 40 s after 30 s of warm-up, as a user who owns nothing. The limit is about 50 ms, as the earlier runs count it.

| ms | Median | p90 | p99 | Quickest 90%: running; runnable; asleep | Slowest 1% |
|---|---|---|---|---|---|
| the task | 623 | | 4,391 | | queued for 2,657 |
| 2,000 stats | 34 | 187 | 549 | 13; 3; 41 | 35; 147; 515 |
| the scene | 12 | 29 | 80 | 1; 0; 11 | 1; 5; 85 |
| 200 tiles | **412** | 844 | 2,867 | 38; 13; **365** | 104; 521; **3,495** |
| 20 cold files | 8 | 18 | 118 | 2; 1; 6 | 7; 23; 83 |
| the frame | 64 | 114 | 270 | 1; 1; 69 | 2; 10; 194 |
| its rename, record and unlink | 15, 27, 11 | 23, 60, 18 | 56, 209, 39 | 1; 1; 59 | 2; 16; 168 |

The median machine's p99 was 1.3 s, the 90%'s 2.9 and the last one's 15.9. The cores were idle for 51% of the time, busy for 37%, waiting for disks for 5% and stolen for 8%.
The mounts fetched 156 GB for the 17 GB that their kernels read. Five nodes shared a disk of 8 GiB, so each had under 1 GiB of disk cache, and the set did not fit: the studio's own case, with 60 TB.
The last machines were probably the starved ones, but the report does not say which machine lost most.
