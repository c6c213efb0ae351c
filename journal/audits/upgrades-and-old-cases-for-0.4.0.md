# Upgrades and the earlier outside cases, for 0.4.0

A model that had written none of the code ran these on the commit "Describe 0.4.0 in the manual and the changelog", on Linux 7.3. It had four cores of a machine whose load was mostly 170 to 400, so the waits say little.
**No data was lost, and no answer was wrong.** It found one new source of false errors, which is [still open](#a-crash-beside-a-locked-directory).

## Stored data

All ten trials of `scripts/test-upgrade` passed, each at its first run.

| From | Trials |
|---|---|
| Format 8 | after a crash; after a daemon's crash; under a render |
| Format 7 | after a crash; with an upgrade unfinished |
| Format 6 | after a crash |
| Format 5 | after a crash; after a clean stop |
| Format 2 | by `import` |
| This release, to one derived from it | under a render |

The last ran on the later commit "Say each failure's steps only in the runbook". Format 8 under a render passed there too, with the rewritten runbook.

## New features across an upgrade

Two clusters of seven storage nodes and a workstation were made by 0.3.1, with `--survive-crashes`. Each was half upgraded, wholly upgraded, taken back, upgraded again and finished.
One had access control lists from the start, and the other got its first after the finish. These ran at each stage, as root and as an ordinary user.

| Subject | What was checked | Result |
|---|---|---|
| A popular file, and absent names | 89,683 looks from all mounts across 213 rewrites, and 60 pauses of a holder for 0.6 s | None was old, and none failed. |
| Prefetch | 1,440 reads of files that another node had rewritten after their neighbours were read | All were right. |
| Permissions | 2,304 opens around a `chmod` on another node, and 824 around a `setfacl` | All were right. With a mount dead, the first list gave `EAGAIN` until `baton acls allow --without-absent`. |
| `baton mirror` | One mirror through all stages, with patches that kept the size and mtime; `--restore-all` | All 16 comparisons matched. It works at level 8, also while every node runs 0.3.1. A user is refused. |
| `baton park` | Two nodes parked and stopped, and a third restarted | The files that were compared were whole. Before the finish it refuses, and says why. |
| `baton watch`, `audit` | 52 events, through reloads and a parking | Each came once, and a user saw none from a closed directory. Before the finish they refuse, and say why. |
| An NFS gateway's mount, on a third cluster | A file handle from level 8, by `open_by_handle_at` | It outlasted the storage nodes' going back, the finish and a restart. This kernel has no NFS server. |

No counter was read to confirm that short leases were granted, or that files were prefetched. One check of the script was itself wrong in both runs: it expected a user to see an event in a directory of mode 0750.

**The changelog's steps** for quotas, `baton acls allow`, `baton readmit` and the backup were right. 0.3.1's backup script made a true copy at each of four stages, and its restore script brought that back.
The steps for `fs.fuse` timeouts, an ext4 with no journal, `metadata_cache_mib` and the alerts were not tried. The changelog lacked two facts, and now has them: a gateway cannot go back, and a store that does keeps `store/overdraft`.

## The earlier outside cases

239 ran, five or six at a time, and 216 were right at once. None of the other 23 showed a regression.

| Kind | Cases | Detail |
|---|---|---|
| Known and open | F10, connectors-6, rebuild-4 | |
| | reports-3 | Two nodes that write separate records of one file were 178 times slower than a local disk. |
| | reloads-5 | It is K3. Alone it failed in two runs of three, and on 0.3.1 in one of two. |
| Outdated | upgrade-1, upgrade-2, runbook-6 | They are right once they run `baton readmit` after the recovery. |
| | upgrade-9 | It is right when it starts from 0.3.1, in place of 0.2.0. |
| | stores-6 | It gives no verdict, since its append no longer waits for the dead node. |
| Starved | after-a-pause, stress-1, stress-5, M8 | Each was right alone. |
| | R1b | Its 13,800 unlinks took over 60 s in both runs, [as before](outside-audits.md), and it did not run alone. In the first, saving still gave `ENOSPC` afterwards. With the snapshot schedule off it did not. |
| The test's setting | A13, A14, A15, connectors-2, connectors-7 | They were right once told where the checkout and Samba are. |
| | A17, A19 | Their helper programs did not compile here. |
| | C1d | See below. |

Not run: the 14 cases that boot a guest, the 12 that need the machine to themselves, and the recorder of faults.

**C1d looked like a loss,** in three runs of three. It shuts a disk's ext4 down, and later mounts it again. An unrelated mount namespace had a copy of the old mount, so the kernel gave back the same dead file system.
We saw that in the last two runs, and all 50 files were whole once a copy of the disk's image was mounted. In a mount namespace of its own, the unchanged case is right.

## Two mirrors at one local path

Two machines that mirror to their own disks under one path delete each other's snapshots, as [the manual](../../docs/mirror.md#limits) says. The second is refused until it is given `--new`, and both copies stayed right.
The loser has no snapshot, and so no lag to alert on. The manual now says that too.

## A crash beside a locked directory

**How it showed.** After a crash, reads and lookups in unrelated directories gave `EIO`, about 120 times in 2.5 s. That happened in four runs of four. With no stuck listing nothing failed, and nothing did on 0.3.1.

**To repeat it,** at level 9 with `--survive-crashes`:

1. Search a directory for 20 absent names once a second, for 14 s.
2. List it into a buffer whose page never comes, by `userfaultfd`, and queue a `mkdir` behind that listing.
3. Rename a file there from another node, and wait 3 s. Or crash the daemon, start the next, and wait 13 s.
4. Kill the daemon while programs use other directories.

**Cause.** Step 3 has the daemon drop its [lasting absences](../decisions/speed/lasting-absences.md#how-they-came-back) without the lock, by walking to each (`walk_off` in `fuse-coherence/src/dentry/absences.rs`).
Those threads then wait for the lock behind the `mkdir`, and a kill does not wake them: 20 were left. So the dead daemon cannot exit. After 1.5 s the supervisor takes some program's request for the cause,
and fails the oldest every 20 ms, whatever its directory (`take_over` in `fuse/src/crash/queue.rs`). Here none is the cause. By reading, the mount ends if the lock is kept for 20 s.

**Wrong guess.** We first blamed the eviction's thread, which also waits for the lock. On this kernel it does not outlast the kill, and with no queued `mkdir` nothing failed.

**A fix to try.** Walk from a process that has none of the daemon's descriptors, so that the successor need not wait for it. The bug has no test in the repository.
