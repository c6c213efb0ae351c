# host-4: a job whose unit has `Requires=baton.service` was killed at each restart of the node

**Found by** an outside tester of hosts and systemd (a model).

**How it showed.** The mount survived, but systemd killed the job and started it from the beginning. It showed in 3 runs of 3 for a crash and for a restart, on Linux 6.1 and 6.12.

**To repeat it.** Under a real systemd, give a job's unit `Requires=baton.service`, as docs/deployment.md advised. Kill the daemon, or run `systemctl restart baton`. With `Wants=` the job runs on.

**Cause.** systemd passes restarts along `Requires=`, automatic ones too.

**Fix.** The manual now advises `Wants=` and `After=`, with `AssertPathIsMountPoint=` to keep a job from starting without the tree.

**Test.** The two `a-job-outlives-*` in `packaging/tests` take the job's unit from the manual, under a real systemd. Both fail with the old advice. A cover on the mount point passes the assertion, and gives the job `ENOTCONN`.
