# A13 and A15: programs wrote beneath the mount point, and were told that they had succeeded

**How it showed.** The unit was `Type=exec`, so jobs that were ordered after it started as soon as the binary had. After a blackout the node mounts only when the council answers.
A job's `mkdir`, `write` and `fsync` all succeeded on the local disk, and the mount then hid the file (A13). `mount.baton` waited with `mountpoint -q`, which is true of an automounter's
trigger or a container's volume, so it succeeded within milliseconds with the cluster down (A15).

**Two causes.** Success was reported early, and nothing guarded the bare directory. Mending only the first leaves cron jobs, logins, and every moment after a stop.

## Reporting

The unit is `Type=notify`, and the node says `READY=1` once its mount is made or taken over. A stand-in says nothing. The helper waits for a mount of our type that answers, and has the options asked for.

| While the cluster is away | Why not, or why |
|---|---|
| The default `TimeoutStartSec` | It kills a storage node that the others are waiting for. |
| No limit | Logins are ordered after `remote-fs.target`, so nobody could log in to run `carry-on`. |
| **`JobRunningTimeoutSec`, and no limit on the unit** | The start fails, units that require it do not run, the boot goes on, and the node keeps waiting. |

## Guarding

| Option | Why not, or why |
|---|---|
| Mode 0 | Root passes. |
| Mounting at once, and letting calls wait | It covers neither the boot nor a stop. |
| A read-only bind mount, or an empty tmpfs | `mountpoint -q` is true, so scripts would take it for the tree. It is gone after a reboot. |
| **The immutable flag** | It binds root, and needs nothing of ours to be running. It does not reach what is already inside, and ramfs and NFS lack it. |
| **In those cases also a FUSE mount with no daemon** | Every call gives `ENOTCONN`, and `mountpoint -q` fails. A unit puts it back before `sysinit.target`. |

Files that already lie there are left alone, and named in the log. They may be the only copy of somebody's work, or the mount point may be a slip for a directory that is in use. `init` and `join` refuse such a directory.

**A wrong turn.** The node first sealed again as it ended, for a dead mount of 0.1.0 with files beneath it. That would race `baton dev down`, and leave a directory that cannot be deleted. It is an upgrade step instead.

**Cost.** The mount point cannot be removed until `chattr -i`. A read of the bare directory still finds it empty.

**Mount points in fstab.** One that `node.toml` did not name, and that could not hold the flag or had directories in it, was open from boot until `mount` ran.
The unit now seals every entry of type `baton` (`the_mount_points_in_fstab_are_sealed_at_boot`, which runs the command and not the unit). A node that is not root still seals nothing.

**Tests.** `guards/mounting.rs`, which failed with 0.1.0. The units were also run once under a user instance of systemd 252: the start timed out with the cluster down, the unit stayed
`activating`, became active when the others came, and lived through a reload and a `kill -9`. **Not run:** a real boot, and `x-systemd.automount`, since the kernel that we test on has no autofs.
The helper leaves the node in the automounter's process group there, because we expect autofs to hold every other process at the mount point.

**The slice.** `MemoryMin=` is limited by that of each slice above, and `system.slice` has none. So the service now has `baton.slice`, with the same protection and CPU weight. That it lands there was seen; its effect was not measured.

## An outside attack

For half an hour, a tester who wrote none of this installed the packages of 0.1.0 and 0.2.0 in throwaway roots, and followed the manual: `init`, `join`, fstab with 16 lists of options, stops,
crashes, reloads with untidy settings, and lesser nodes. No write landed beneath the mount point. These were found:

| Find | Cure |
|---|---|
| systemd takes any mount at a path for the one in fstab. With a cover there, `mnt-farm.mount` was active at once, the helper never ran, and a workstation never mounted. That was seen under a user instance of systemd 252. | `baton-fstab.service` runs `mount --all` if there is a cover. Leaving the cover off would have opened the directory for the whole boot. A job that is ordered only after the mount unit still starts early, and gets `ENOTCONN`. |
| The runbook's rescue deleted the files although their copy had failed. `cp -a` also gave the tree's directories the bare ones' owners and modes. | It renames them, and a test runs it as written. |
| A reload made a fanotify group, only to drop it for the inherited one. On a machine that had none to spare, the daemon and each stand-in exited. | A group is made only for a mount that has none. |
| `init --mount FILE` failed only after the others had joined. | It is refused at once. |

While a helper's node waited for its cluster, a second `mount` failed with `the node stopped`, because its own node found the first in its way. A helper that gives up now notes its node, and the next waits for that one.
The test is `mounting::a_mount_helper_waits_for_the_node_that_an_earlier_one_has_left_waiting`, in `guards`, which failed before.
