# Which promises release 0.3.0 was thought to keep

These are the verdicts of its audits on [the list](../../docs/promises.md), less some bugs that were mended soon after. Outside testers then found many more breaches.

## The runs behind the verdicts

The verdicts come from outside recorders, which are not part of this repository. The [journal](outside-audits.md) has each run's commit, seed and counts, and [earlier verdicts](verdicts-on-6737554.md).
They hold for nodes that run as root on the host: [a lesser node](../../docs/limits.md#a-lesser-node) gives up more.

| Name | What runs | On |
|---|---|---|
| *faults* | Seven nodes as processes on one machine, each with an ext4 disk of its own and 26 programs. Every call and answer is recorded, and judged afterwards. The 18 faults are kills, power cuts, pauses, partitions, restarts, reloads, and empty, old, full and frozen disks. The recorder was written without reading the code. | 0.3.0 |
| *blackouts* | The same programs, under power cuts of every node, each with two disks lost. | 0.2.0 |
| *absences* | Five nodes with seven programs each, through pairs of reloads at once, some beside a dead node, and a power cut of all that one does not return from. | 0.2.0 |
| *lapses* | Every kind of read, appends, stores and whole tasks, on a node that is stopped or cut off for 3 to 22 s. | 0.2.0 |
| *mirror* | Random changes to the tree and to a local copy, with snapshots, diffs and restores between them, while pairs of nodes are killed or paused. See the [journal](../decisions/design/snapshots.md#from-outside). | 0.3.0 |
| *probes* | Short scripts for rows that the recorders do not reach, each run once. A verdict says what its probe did if that is less than the row. | 0.1.0 or before |
| *soak* | `baton check run soak --seconds 1800`. | 0.1.0 or before |
| *scale* | One run with 80 nodes on a machine of 32 cores. | 0.1.0 or before |

The recorders cannot see clock faults, damaged disks, scale, security or the admin's commands. They see these breaches:

| Bug | What they see |
|---|---|
| X12 | The position after appends that raced is too low. The records are right. |
| X3 | A mapping is old while its node's daemon and supervisor are both dead. None is old on a node that is only stopped. |
| K8 | `getcwd` is old on a node that is out of touch. Beside two failures it was old on a healthy node too, for 2.4 s. |
| Long waits | On overloaded cores, a healthy node's move of a directory often takes over 4 s, even with no fault. The longest took 10.2 s. |
| K3 | On a node that is out of touch, `copy_file_range` from beyond the old end gives `EPERM`. |
| A short read | If its own node is cut off or killed during a `read` or `sendfile`, the call can [return what it has so far](../../docs/departures.md). The bytes are right, but they end before the file does. |

A verdict names only some of the [known issues](../../docs/known-issues.md) that break its row. **Held** means only that those runs saw no breach. **Broken** names the run that saw one, or says *open* for one of the known issues or the [departures](../../docs/departures.md), however narrow. Most of those have a test in
[expected-failures.txt](../../expected-failures.txt). **Not checked** means that these runs do not test the row, whatever the repository's own tests do. Ids such as C1 or K3 are bugs, each with a
file `bug-c1-…` in the [journal](..).

## The verdicts

| Id | Source | A breach looks like | Verdict |
|---|---|---|---|
| B1 | promise 1 | After a power cut of every node and the loss of two disks, or in `fsck`, saved data has fewer copies than that implies. | **broken**: L5 (open). It held in blackouts |
| B2 | promise 1; rules | A saved file, version or record is missing, short, damaged or unreadable at any later time. | **broken**: L5 (open). It held in faults and blackouts |
| B3 | promise 2 | Open and read by path gives an older version. | **held** (faults) |
| B4 | promise 2 | `pread` on a long-open descriptor gives an older version or length. | **broken**: a short read (faults). No bytes were old, through AIO either (lapses) |
| B5 | promise 2 | An older size, mode, link count or file. | **broken**: X9 (open). It held in faults |
| B6 | promise 2; "never return stale data" | They deliver an older version or length. | **broken**: a short read (faults, blackouts); K3 (lapses); X3, Zeros (open). No bytes were old |
| B7 | promise 2 | A new mapping shows an older version. | **held** (faults). But see X3 |
| B8 | promise 2; "as if it were a single disk" | A load that starts after the writer's `close` gives the old bytes. | **broken**: X3 (faults); K3 (open) |
| B9 | "never return stale or lost data" | Zeros, another file's bytes, or a mixture when no write was under way. | **held** (faults, lapses). Zeros has been mended since |
| B10 | promise 2 | Two holders at once; a locked counter repeats, skips or goes back. | **held** (faults) |
| B11 | promise 3 | Two exclusive creators win; a created name is not found or not listed afterwards. | **held** (faults) |
| B12 | promise 3 | A removed name is found or listed afterwards; two removers win. | **held** (faults) |
| B13 | promise 3 | A path resolves to what it meant before the rename. | **broken**: K8 (faults); N11 (open). Only `getcwd` was wrong in the runs |
| B14 | promise 3 | A name that is being replaced is missing; a file is in both places or in neither. | **held** (faults) |
| B15 | "append to shared job manifests" | A saved record is lost, repeated, torn or moved. | **broken**: K6 (open). It held in faults |
| B16 | promise 4 | A stalled holder's old data appears after its successor has read or written the file. | **held** (faults) |
| B17 | promise 4 | A cut-off node confirms a change, gives an old answer, or hangs instead of failing. | **broken**: K8, a short read (faults); K3, L5 (open) |
| B18 | rules | Any breach of B2 to B16 during or after a fault. | **broken**: X3, K8, a short read (faults); K3, L5 (open) |
| B19 | rules | An old answer or a lost change after a wipe or a rollback. | **broken**: X3 (open). That is a mapping from before the node died. Votes and new calls held (faults) |
| B20 | promise 5 | A call on such a file, on a healthy node, fails or takes over 30 s. | **held** (faults) |
| B21 | promise 5; "stalled holders" | During a fault, a healthy node's call on a file that the victim never held fails or takes over 4 s. | **broken**: long waits (faults), for moves of directories; W8 (open) |
| B22 | first paragraph | `ESTALE`, `EIO`, `ENOENT`, `SIGBUS` or a wait of over 4 s on a healthy cluster. | **broken**: X12, long waits (faults); K4, K8, K15, K17, M2, N10 to N12, P7c, W1, M11, Zeros (open) |
| B23 | "as if it were a single disk"; promise 3 | `getcwd` fails or gives the old path; `..` is the old parent. | **broken**: K8 (faults) |
| B24 | "as if it were a single disk" | The names differ in data, inode number or link count, or one cannot be opened. | **held** (faults) |
| B25 | "keep working when any machine dies" | Healthy nodes get errors; the node or its mount stays dead after the space is back. | **broken**: M2 (open). It held in faults |
| B26 | "revocation storms" | An error, an old answer or a starved writer. | **held** on 80 nodes (scale); 400 are not checked |
| B27 | "stalled holders" | As B16 and B21, at that size. | **broken**: After a pause (open). It held in scale |
| B28 | "rebuild pressure" | The rebuild does not end, programs fail, or data is lost. | **held** (faults, scale) |
| B29 | second paragraph | It falls short, or breaks another row at that size. | not checked |
| D1 | semantics, 1 | It is undone after two failures. | **held** (blackouts) |
| D2 | semantics, 3 and Directories | Two winners, `EXDEV`, or a half-done exchange. | **held** (faults) |
| D3 | semantics; failures | An old answer on the victim. | **broken**: K8, a short read (faults); K3, X3 (open). No mapping was old (faults, lapses) |
| D4 | semantics, Files; promises | A write of several seconds ago, or a synced one, is lost in a crash. | **broken**: L5 (open). It held in blackouts. Unsynced writes survived a kill 2 s later (probes) |
| D5 | semantics, Files | `close` or `fsync` succeeds for data that was dropped. | **broken**: L5 (open). It held in faults |
| D6 | semantics, Files and Signals; failures | A call on a running daemon hangs for longer. | **broken**: F16, M2 (open). It held in faults |
| D7 | semantics, Files | A read misses a `write` that had returned and was later saved; `ls -l` waits for a dead writer. | **broken**: W8 (open). It held in faults |
| D8 | semantics, Files | Records interleave or overwrite each other. | **held** (faults) |
| D9 | semantics, Files | A later read through the descriptor fails or differs. | **broken**: F9 (open). It held in faults |
| D10 | semantics, Files | A neighbour's bytes go back. | **broken**: K4 (open), which gives `EIO` for a direct read into a mapped page that another node takes. It held in faults |
| D11 | semantics, Files | Wrong bytes or sizes afterwards. | **broken**: K3 (open). It held in probes. That was 1,800 random steps from three nodes in turn, with no mappings |
| D12 | semantics, Directories | A name is missing or twice there; two names that never coexisted. | **held** (faults, probes) |
| D13 | semantics, Locks | Two holders, a starved waiter, or a lock that outlives its owner. | **broken**: F10 (open). It held in faults and probes |
| D14 | semantics, Locks | A locked read or write succeeds after the lock has passed on. | **broken**: F13 (open). It held in faults |
| D15 | semantics, Mapped files | Old bytes after that. | **broken**: X3 (faults); K3 (open) |
| D16 | semantics, Mapped files | They are lost or not seen. | **broken**: K4 (open), as in D10. It held in faults and lapses |
| D17 | semantics, Departures | A relative open fails or finds another file; `getcwd` gives a wrong path. | **broken**: K8 (faults). Relative paths held |
| D18 | semantics, What the kernel leaves open | `ESTALE` after one change or none, or with an effect. | **held** (faults) |
| D19 | semantics; promises | Any other difference from a local disk. | **broken**: K4, K15, L1, L5, M6, N10 to N12, P7c, M11, Zeros (open). The runs do not check it |
| D20 | failures, table | A call fails on a healthy node. | **broken**: K8 (open). It held in faults |
| D21 | failures, targets | A longer wait on a healthy node. | **broken**: long waits (faults), as in B21; W8 (open) |
| D22 | failures, table | A call fails. | **broken**: K3 (lapses); K8, P7c, W1 (open). It held in faults |
| D23 | failures, table | A call fails. | **broken**: K8 (open). It held in faults and probes |
| D24 | failures; promises | New calls there still fail or hang. | **broken**: F2 (open). It held in faults |
| D25 | failures; promises | A file that it holds open and locked gives `EIO`. | **held** (faults, soak). Clock jumps are not checked, since the nodes share one machine's clock |
| D26 | restarts; promises | Any of them fails on the reloaded node. | **broken**: N12, P6 (open). It held in faults |
| D27 | restarts; failures | Lost writes, or a wait for the lease. | **held** (probes) |
| D28 | restarts, A crash | Anything outside that table. | **held** (probes). That was four crashes under appends, `mkdir`, reads and a lock |
| D29 | failures; runbook; promises | Lost data, or no service 30 s after the restart. | **held** (blackouts). Every machine returned. Two of a group that stay away need `baton carry-on` |
| D30 | failures; data-path; architecture I9 | A wrong byte, an error, or damage that stays. | **held** (probes) |
| D31 | runbook | Zeros, or a missing line. | **held** (probes) |
| D32 | runbook; data-path; promises | Another error, a dead node or lost data. | **broken**: R10 (open). It held in faults. That is for one disk that fills or stays full |
| D33 | failures; runbook | It never gets there (the project's own tests allow 120 s). | **held** (faults) |
| D34 | deployment | It says safe, and two more failures lose data or service. | **held** (blackouts). Rot that nothing has read cannot be known, so `status` says how old it can be |
| D35 | data-path; promises | It passes a damaged tree, or fails a healed one. | **held** (probes). It found rotten and missing copies, and raised no false alarm in faults. Wrong names, link counts, replicas and leaks are not checked |
| D36 | promises; architecture I7 | A leak, or a live file that loses a chunk. | **held** (probes), with no snapshots: the space of 90 files and a fenced writer came back in 22 s. By default, [snapshots](../../docs/snapshots.md) keep it for up to a month |
| D37 | deployment; runbook; promises | An error, or lost data. | **held** (probes) |
| D38 | restarts; deployment | The node dies or loses its data. | **held** (probes) |
| D39 | README; deployment | A difference that `--check` passes. | **held** (probes) |
| D40 | promises; README | Growth without bound; traffic for cached answers. | **held** (probes). That was for warm calls, and for writing and reading 3 GiB. Very many names are not checked |
| D41 | deployment; runbook | An `EIO` with no line. | **held** (probes). Only lost chunks are checked |
| D42 | failures; runbook | Lost data, an old answer, or a wait for an operator. | **held** (absences). It took 128 s |
| D43 | restarts | An error, a lost lock, or a wait for the absent node. | **held** (absences). Beside a dead node, calls waited up to 5.2 s |
| D44 | runbook | Such a file is lost, damage is not listed, or a lost name cannot be used again. | not checked |
| D45 | runbook | A change by a dry run, or two councils. | not checked |
| D46 | runbook; formats | A program's error, or data that the old release cannot read. | not checked |
| D47 | formats | A running node is shut out, or an old one is served. | not checked |
| D48 | deployment | Wider access, or an attribute dropped in silence. | not checked |
| D49 | deployment | A change is missed, or damage stays. | not checked |
| D50 | snapshots | A file in it is missing, newer or different later; a name is in two places or none. | **held** (mirror) |
| D51 | snapshots | A partial or different copy; a missed change; a vanished snapshot. | **held** (mirror), since [A21](../bugs/commands/a21-a-tidied-restore-passed-for-whole.md) was mended |
| D52 | snapshots | Other permissions; a changed live file; a wait. | **held** (mirror). With no fault, the slowest append took 0.1 s |
| D53 | snapshots | It is damaged once they are deleted and their space is freed. | **held** (mirror) |
| S1 | SECURITY | A peer without the right certificate is served. | **held** (probes). No certificate, another cluster's and TLS 1.2 were refused. Replays and roles are not checked |
| S2 | SECURITY; semantics, Permissions | An access that a local disk would refuse. | **broken**: P7c (open). It held in probes |
| S3 | SECURITY | A readable key, chunk, cache or log of metadata. | **held** (probes) |
| S4 | SECURITY | Any of those is accepted. | **held** (probes). Only the admin's commands were tried, and no forged message |
| S5 | SECURITY | A new machine is admitted. | **held** (probes). Only `baton invite` was tried |
| S6 | SECURITY; deployment | A join succeeds, or with more rights. | **held** (probes) |
| S7 | SECURITY | It still reads or changes anything. | **broken**: runbook-5 (open). It held in probes |
| S8 | SECURITY | A crash, unbounded growth or an expiry. | **held** (probes). Only garbage and idle connections from a stranger were tried |
| S9 | SECURITY | Another user reloads the node or gets its mount. | **held** (probes). A squatter is not checked |
| S10 | SECURITY | They change something, or listen elsewhere. | **held** (probes). The default address is not checked |
| S11 | semantics; xfstests | A gain of privilege through the tree. | **broken**: names-1 (open). It held in probes |

## Exceptions that conflict with the requirements

Each is a breach of its B row if it can be provoked. Here *held* means that the runs did not provoke it.

| Id | What the documents allow | Source | Conflicts with | Verdict |
|---|---|---|---|---|
| X1 | An existing mapping follows another node's write "soon, not at once". | semantics, Mapped files | B8 | **held** (faults, lapses), while the daemon or its supervisor lived |
| X2 | The same for `sendfile`, `splice` and `copy_file_range` from a read-only descriptor. | semantics, Mapped files | B6 | **broken**: K3 (lapses). That is an error, and no bytes were old |
| X3 | Old bytes stay readable through a mapping if the supervisor is late, stopped or dead, or behind a page that waits for a stopped daemon. | semantics, Mapped files | B8, B18 | **broken**: X3 (faults), only while both were dead |
| X4 | Two nodes that store into one mapped page overwrite each other's bytes, even under byte-range locks. | semantics, Mapped files | B2, B10 | **held** (faults, lapses) |
| X5 | A suspended machine, or a thread that wakes over 100 ms late, can serve an old name or attribute for 2 s. | semantics, "A frozen machine" | B3, B5, B13 | **held** (faults) for late threads. A suspend has been run only in an emulated machine |
| X6 | A `stat` that races another thread's gets the previous attributes; a call may be checked against old permissions. | semantics, "Two threads, one instant" | B5, S2 | not checked |
| X7 | Another node can see a directory's time move while the caller's node still sees the old name, `ctime` or link count. | semantics, "A directory's times" | B13, B14 | not checked |
| X8 | A cached `read` can return zeros at the end of a file that grows or was truncated; a `link` can give a false `ENOENT`. | semantics, "A reader that stops", "A caller that does not wake" | B9, B22 | **held** (faults). Zeros has been mended since |
| X9 | `AT_STATX_DONT_SYNC` gives old sizes and link counts. | semantics | B5 | **broken**: X9 (open). The runs do not check it |
| X10 | A call can fail with `ESTALE`; opening a file while its node renames another over it does. | semantics; limits, known bug | B14, B22 | **broken**: N10, N12 (open). It held in faults |
| X11 | In a working directory that another node renames, `getcwd` fails and `..` leads to the old parent. | semantics, Departures | B13, B23 | **broken**: K8 (faults). `..` held (probes) |
| X12 | The position after an `O_APPEND` write is wrong; `RWF_APPEND` and appends over 1 MiB are not atomic across nodes. | semantics, Departures | B2, B15 | **broken**: X12 (faults). The records held |
| X13 | After a failure, changes to files that the victim did not hold wait 2 to 4 s, and renames between shards up to 11 s. | failures, Measured; limits | B21 | **broken**: long waits (faults), as in B21 |
| X14 | A file can stall for 33 s and give `EIO` on a node that is healthy again. | limits, known bug | B20, B22 | **broken**: W1 (open). It held in faults |
| X15 | An old disk that starts while two other nodes are away, or two old disks while one is, loses saved changes. | limits; failures | B19 | **held** (probes) |
| X16 | A slightly old disk may lack its last chunks, and counts as a full copy for 45 s or more. | limits | B1, B19 | **held** (faults) |
| X17 | A rebuild under load may not finish in the time allowed; no half hour of faults has passed. | limits | B28 | **held** (soak) |
| X18 | Truncating a file of very many pieces stalls it, and can give `EIO` with no fault. | limits | B22 | **held** (probes). A file of 100,000 pieces took 0.9 s |
| X19 | A `flock` can be refused after the `close` that freed it; `O_EXCL` can give `EROFS`; a moved mount point gives `EIO`. | semantics, Locks and Departures | B22 | **held** (probes). `EROFS` is not checked |
| X20 | Several targets are missed at 400 nodes, and 30 million files ran only on an old build. | scale; limits | B26, B29 | not checked |
