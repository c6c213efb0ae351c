# host-7 and host-8: with fstab, jobs ran without the tree

An outside tester of hosts (a model) found both, under a real systemd in an emulated machine.

**host-7.** If the cluster answered over 2 s late at boot, jobs started on an empty directory. The mount's unit and `baton-fstab.service` both ran `mount.baton`. The loser failed at once, and `remote-fs.target` was reached.
The service was meant to run only for a covered mount point, but `findmnt --types` exits with 0 in any case.

Now a second helper waits for the first, by a lock that only root can open. The service has no condition, since it is also what makes the target wait for an entry with `nofail`. Mending the condition instead would have left the old line with no wait at all.

**host-8.** A shutdown unmounted the tree under jobs that were still stopping, because `nofail` takes away the mount's `Before=remote-fs.target`. The manual's line now has `x-systemd.before=remote-fs.target`.
A line that was written by the old manual keeps the bug until that is added, which is an upgrade step. A generator could add the order by itself, and was not built.

**Cost.** If the cluster does not answer at all, a boot can wait for both helpers, up to about 35 s instead of 30.

**Test.** `mounting::two_mount_helpers_at_once_both_wait_for_a_late_cluster` in `guards` failed before. `packaging/tests/fstab-gives-a-job-the-tree-from-boot-to-shutdown.test` runs the manual's line under a real systemd, and loses its checkpoint with the old one. Both of the tester's cases pass, host-8's with the new line.
