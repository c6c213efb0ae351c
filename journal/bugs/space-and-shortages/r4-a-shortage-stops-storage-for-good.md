# R4: a passing shortage stopped a node's storage for good

**How it showed.** Another program filled a disk for 20 s, or daemons had `EMFILE` for 3 s. Their storage never came back, and with three nodes struck every call gave `EIO`
until somebody restarted them. The log advised emptying the disks.

**Cause.** Any error from the disk stopped all three storage roles, and the process stayed up.

**Fix.** A call that is refused with `ENOSPC`, `EDQUOT`, `EMFILE`, `ENFILE`, `ENOMEM` or `EAGAIN` is made again until it works (`os/src/disk/patient.rs`).
To the role that is a stalled disk, which [is dealt with](r2-a-hung-disk-counts-as-sound.md) already; the node says that it is sick after 2 s. The other roles go on.
A store does not wait for room, since it can send writers elsewhere. A failed sync loses its error number, so it is never tried again.
No message advises emptying a disk.

Restarting the role that met the shortage was the other choice. It needs the old role's disk jobs drained, a recovery on a disk that may be full again,
and a council seat that can be reopened inside its agent. Waiting needs none of those.

**Tests.** `shortages`: `disks::a_node_whose_disk_was_full_comes_back_by_itself` and `descriptors::*`. A unit test shows that a sync is not repeated.

**A sync that lacks room (R4+).** Where blocks are allocated late, `fsync` itself can give `ENOSPC` or `EDQUOT`, and the node stopped storing until a restart. A reviewer of the known bugs (a model) listed it.
Such a sync cannot be made again, since the kernel has dropped the writes. So the three roles still stop. But the node starts them again after 2 s, doubling to 30 s, and they recover [from the device](../storage/o7-restart-after-a-failed-sync.md).
First it waits until no disk call of the old roles is under way, and any that had not begun fail. That costs each call two atomic operations. A sync that gives `EIO` still takes an operator.
The test, `disks::a_node_whose_syncs_lacked_room_comes_back_by_itself`, injects the error with `strace`, so no write is really dropped. Before the fix the node stayed out.

**What remains.** The simulator cannot block in a disk call, so
there a full disk still stops the role.
