# F13: a job that had lost its lock went on reading (partly fixed)

Found by a tester of the mount.

**How it showed.** `flock -s db sh -c '...; cat db'` ran on a node that was paused past its lease. Another node took the lock and began an update. The job printed the half-done file, and exited with 0.

**Cause.** The fence failed the descriptors from before the loss, and [the job's changes](f2-a-job-went-on-after-losing-its-lock.md). A new open for reading was neither.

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

A review of the departures (a model) pointed out that the [gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md) is told who reads, even from the page cache.

**Fix.** While a lost lock is open, no attributes get a lifetime. So each `read`, walk and `stat` comes to the daemon, which refuses the job's, and its listings too.
A splice asks for none, and is refused at the [gate](jobs-2-a-lost-lock-shut-the-whole-gate.md). The root's own attributes are exempt, for `df` and `umount`.

**Cost.** None until a lock is lost. Then every read, `stat` and step of a walk on that node is a request, until the job closes the descriptor. Each thread is looked up in `/proc` once. That was not timed.

**Tests.** `holders::a_job_that_has_lost_a_lock_cannot_read_another_file_that_it_had_open` and `a_job_that_has_lost_a_lock_can_neither_list_nor_examine_what_others_keep_cached`. Both failed before.

## F13+: mappings

A load passes no gate, and pages belong to the file.

**Fix.** At a loss the daemon notes the version of each file that is open for reading (`fuse-coherence/src/lapse/losses.rs`), and leaves that to its successors. While a file has that version, its pages are harmless.
Afterwards a fault of the job's fails. New descriptors read past the cache. Before any other program's fault is answered, the job's processes that map the file are killed (`fuse/src/ops/holders/mappers.rs`).

| Option | Why not |
|---|---|
| Kill the job at the loss, or fail all its faults | It may close the lock and go on, and its own code may be on the mount |
| Keep no pages of the files that it maps | Other programs would get `SIGBUS` |
| Stop it, or send a signal that it can catch | A stopped job never closes the lock, and a handler returns to the mapping |

**Cost.** None until a lock is lost. Then each fill of such a file needs its attributes, and the first after a change a look at every process's mappings.
A job that would have checked its lock after the load now gets a signal first.

**Tests.** `holders::a_job_that_has_lost_a_lock_cannot_load_from_a_mapping_of_another_file` failed before, and `a_job_that_has_lost_a_lock_cannot_load_what_was_written_before_a_reload` without the record for successors.
`a_job_that_has_lost_a_lock_loads_on_until_a_neighbour_maps_later_bytes` shows the kill.

## What is left

- The job can map an old descriptor after another program has brought the new pages in: `mmap` sends no request. `holders::a_job_that_has_lost_a_lock_cannot_map_pages_that_a_neighbour_has_brought_in` is expected to fail.
  A process is also missed if it is born during that look, or if its mappings take over 0.2 s to read.
- It can load [a neighbour's unsaved stores](sentries-2-a-job-was-killed-over-an-unchanged-file.md).
- It can learn that a name in the root directory does not exist.
- A job outside the daemon's pid namespace can open other files than the locked one. The daemon cannot tell it from other programs there.
- An orphan that has closed the descriptor can open any file, if its birth was not reported.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
