# F13: a job that had lost its lock went on reading (partly fixed)

Found by a tester of the mount.

**How it showed.** `flock -s db sh -c '...; cat db'` ran on a node that was paused past its lease. Another node took the lock and began an update. The job printed the half-done file, and exited with 0.

**Cause.** The fence failed the descriptors from before the loss, and [the job's changes](bug-f2-a-job-went-on-after-losing-its-lock.md). A new open for reading was neither.

**Fix.** Such an open now gives `EIO` to a job that has lost a lock and not closed it (`check_reader` in `fuse/src/ops/holders.rs`). That goes for every file, since a lock file guards others.
The check comes after the open, by when any earlier session's locks are known to be lost. So other programs' opens still pass from one session into the next.

**Tests.** `fencing`: `holders::a_job_that_has_lost_a_lock_opens_no_file_to_read_it`, and those beside it for a restart, a pause, an orphan and a hidden holder. Two older tests had the holder's own process
read a file. In one the holder is now a process of its own, and the other reads after closing the lock.

**Cost.** While a lost lock is open on a node, each open there costs a walk through `/proc`, as each change does. The job cannot start a program or load a library from the mount until it has closed the lock.
Callers outside the daemon's pid namespace cannot open the locked file meanwhile, whether they are the job's or not.

**What failed.** Refusing everybody who is refused a change. On a node that is not root or is in a container, that is nearly every new program, so one lost lock left the whole tree unreadable there.
`mount_point::a_node_that_is_not_root_leaves_its_dead_mount_to_its_owner_and_remembers_its_locks` showed it.
The tester of the fix found that this still befell readers that were hidden from the daemon, or had a hidden ancestor younger than the job, as under `ssh` or `cron` on a node that is not root. A hidden process now bars a reader only if that is
known to descend from the job (`holders::a_hidden_program_that_began_after_such_a_job_can_still_read`). That tester measured about 5 ms an open while a lost lock is open, and 45 ms for a process with 5,000 descriptors.
The next tester found that this let a hidden orphan read the locked file itself, so for that file a hidden process is still a bar.

## F13+: files that were open, `stat` and listings

A review of the departures (a model) pointed out that the [gate](a-gate-instead-of-false-sizes.md) is told who reads, even from the page cache.

**Fix.** While a lost lock is open, no attributes get a lifetime. So each `read`, walk and `stat` comes to the daemon, which refuses the job's, and its listings too.
A splice asks for none, and is refused at the [gate](bug-jobs-2-a-lost-lock-shut-the-whole-gate.md). The root's own attributes are exempt, for `df` and `umount`.

**Cost.** None until a lock is lost. Then every read, `stat` and step of a walk on that node is a request, until the job closes the descriptor. Each thread is looked up in `/proc` once. That was not timed.

**Tests.** `holders::a_job_that_has_lost_a_lock_cannot_read_another_file_that_it_had_open` and `a_job_that_has_lost_a_lock_can_neither_list_nor_examine_what_others_keep_cached`. Both failed before.

**Still open.**

- The job can load from a mapping of another file that it opened before the loss. That passes no gate.
- It can learn that a name in the root directory does not exist.
- A job outside the daemon's pid namespace can open other files than the locked one. The daemon cannot tell it from other programs there.
- An orphan that has closed the descriptor can open any file, if its birth was not reported.

**Since then** [only root on the host mounts](only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
