# xfstests

[xfstests](https://git.kernel.org/pub/scm/fs/xfs/xfstests-dev.git) is the Linux kernel's own suite for file systems. Of its generic tests that apply, BatonFS passed 207 and failed 17.
This page says why those fail, and how to run the suite, which is not part of this repository or of `scripts/test`.

| Of 785 generic tests | Count |
|---|---|
| Not started, because they need a block device, reflinks, quotas, encryption, a shutdown `ioctl` or the like | 469 |
| Started, and found that they do not apply | 92 |
| **Passed** | **207** |
| Failed | 17 |

The counts are from one run of the suite as of December 2025, on Linux 6.18. **It ran on an older build,** commit `263cf01`, so it does not cover later changes.
Another entry has [the two defects that the suite found](other-peoples-tests.md), which are fixed.

## What still fails

Eleven tests meet [departures from POSIX](../../docs/departures.md):

| Tests | Cause |
|---|---|
| 184, 306, 434 | They open a device file, and the mount is `nodev`. |
| 633 | It runs a set-id program, and the mount is `nosuid`. |
| 192 | Reading does not change access times. |
| 213, 568 | `fallocate` reserves no space. |
| 477, 777 | A file handle does not outlive the mount, except on [an NFS gateway](../../docs/nfs.md). |
| 631 | The mount cannot be the upper layer of an overlay, which needs `RENAME_WHITEOUT`. |
| 504 | It looks for a lock in `/proc/locks`. The cluster keeps the locks, and `baton explain` lists them. |

The other six are 394, 460, 597, 598, 650 and 750. They raise a resource limit, set a kernel parameter or take CPUs offline, which the test machine did not allow. Their output is right wherever it does not depend on that.

## How to run it

xfstests mounts and unmounts its two "devices" all the time, and a node is not made for that. So give it bind mounts:

1. Start a fresh cluster for each test with `baton dev up`, and make two directories in it. Put each node's data directory on a small file system of its own, because some tests fill it.
2. Set `FSTYP=fuse` and `FUSE_SUBTYP=.baton`, as the suite's `README.fuse` describes.
3. Write a mount helper that bind-mounts one of the two directories, from the next node each time. Whatever a test checks after a remount is then read through another node, with cold caches.
4. Change the functions in `common/rc` that find a mount by its device, so that they look at the mount point.
5. Run each test in private mount and process namespaces, with `/proc/sys` and `/sys` read-only. Some tests kill programs by name.

The counted run set `SOAK_DURATION=60`, and cut the writes of test 551 from 128 MiB to 2 MiB. Tests 074, 089, 438 and 707 take over five minutes.
