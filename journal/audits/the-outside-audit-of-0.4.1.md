# The outside audit of 0.4.1

**Problem.** The fixes for 0.4.1 changed fencing, the seizure of write tokens and the patience of a starved node. A model that had written none of them recorded the promises again, and wrote this entry.
It used a development build from before the last fixes of recoveries, mirrors and gateways, and fresh seeds, on eight shared cores at load averages of 100 to 250. No run was repeated, and no node lacked its gate.

| Recorder | Build | Seed | Faults | Operations | Breaches |
|---|---|---|---|---|---|
| `run040`, in full | 0.4.1 | 945939620 | all 36 kinds | 2,450,532 | X12 3,875; slow moves 46; other long waits 5; ledger-3 28; `EIO` from a sync 6, and from `rename` 2; `EPERM` from a copy 3; a short `sendfile` 1 |
| `run`, in full | 0.4.1 | 718381199 | all 22 kinds | 1,635,782 | X12 2,246; slow moves 179; another long wait 1; K8 1; `EIO` from a sync 1 |
| `run041 --load further` | 0.4.1 | 209429073 | `stall`, `rack-dead`, `rack-crash`, `rack-evict`, `kill-three`, `pause-then-kill`, once each | 44,471 | record-1 1 |
| `run040`, for comparison | 0.4.0 | 953752166 | one `starve-reload`, at 3% | 242,748 | X12 783; ledger-4 34; long waits 2 |

Each exited with 1. Each read everything back and ended with a clean `baton fsck`. No saved data was lost, and every wrong answer was of a known kind.
The one loss of unsaved data was record-1: a healthy node dropped six mapped blocks after 15 s without their shard, and told the writer. One `rack-dead` did not show ledger-1.

## Two needless errors that were not listed

[A stranger that reuses the number of an ended job gets `EIO`](../bugs/fencing-and-locks/audit2-1-a-reused-pid-is-refused.md).

**A remainder of ledger-4.** A daemon with 3% of a core failed a `rename` with `EIO` after 45 s, though the name had changed. `overcount` (`crates/fuse-coherence/src/attributes/links.rs:63`) gives up after a plain `PATIENCE`, where the manual allows a starved node ten minutes.
It was seen once, and has no case. Its caller is unchanged since 0.4.0.

## What the fix for starved nodes gained and cost

One `starve-reload` at 3% on each build, with different seeds and kinds of build:

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Errors on the starved node | 34 | 2: that `rename`, and one of the syncs below |
| The longest wait on a healthy node, for a shared file or lock | 20 s | 69 s, and 78 s for a lock that was asked for just before the fault |
| The same, for other files | 5 s | 27 s, to move directories |

On both builds the reload was called off after 45 s. On 0.4.0 the node lost its session twice. On 0.4.1 it kept it, so the others waited up to 62 s to open or read the log that it was appending to.

## The other breaches

- **Seven syncs gave `EIO`,** each logged as "another node may have lost writes". The judge called three of them new, and one ledger-4. Each followed the end of another node's session, on a file that all nodes map through `O_RDWR` descriptors, and nothing was lost.
  They have the form of ledger-2 and record-4. In two we found the other node's last use of the file, a `splice` and a load.
- **Long waits.** Moves took up to 11.9 s, and 15 were late with no fault. Three renames of files took 4.4 to 6.0 s. The longest overlapped slow moves on its own node. Three SQLite calls took up to 4.4 s, as two did on 0.4.0.
  We put these down to the busy machine and the known slow moves. We did not compare moves with a like build of 0.4.0.
