# R4: a passing shortage stopped a node's storage for good

**How it showed.** Another program filled a disk for 20 s, or daemons had `EMFILE` for 3 s. Their storage never came back, and with three nodes struck every call gave `EIO`
until somebody restarted them. The log advised emptying the disks.

**Cause.** Any error from the disk stopped all three storage roles, and the process stayed up.

**Fix.** A call that is refused with `ENOSPC`, `EDQUOT`, `EMFILE`, `ENFILE`, `ENOMEM` or `EAGAIN` is made again until it works (`os/src/disk/patient.rs`).
To the role that is a stalled disk, which [is dealt with](bug-r2-a-hung-disk-counts-as-sound.md) already; the node says that it is sick after 2 s. The other roles go on.
A store does not wait for room, since it can send writers elsewhere. A failed sync loses its error number, so it is never tried again.
No message advises emptying a disk.

Restarting the role that met the shortage was the other choice. It needs the old role's disk jobs drained, a recovery on a disk that may be full again,
and a council seat that can be reopened inside its agent. Waiting needs none of those.

**Tests.** `shortages`: `disks::a_node_whose_disk_was_full_comes_back_by_itself` and `descriptors::*`. A unit test shows that a sync is not repeated.

**What remains.** On a file system whose `fsync` itself gives `ENOSPC`, the node stops storing, as after any failed sync. The simulator cannot block in a disk call, so
there a full disk still stops the role.
