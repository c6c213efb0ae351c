# W10: a mount that nobody could take over was kept for a minute

Found by a tester who followed other testers' leads.

**How it showed.** A node with `--survive-crashes` was killed after `umount -l`. Programs that had files open hung for 60 s, beyond the reach of `SIGKILL`, and starting the node again did not help.
The same befell a node that was stopped, if it was not root and had no `fusectl`.

**Cause.** The open files kept the connection alive, so the supervisor waited for a successor. But a daemon finds a connection only by its mount point.

**Fix.** The supervisor waits only for as long as the connection is at the mount point. At first we asked only whether it was mounted anywhere, and the tester of the fix got the same hang with a bind mount. It costs a look at the mount table ten times a second while it waits.

**Test.** `restart`: `crashes::a_mount_that_has_been_detached_is_not_kept_for_a_daemon_that_could_not_find_it`.
