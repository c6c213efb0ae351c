# X3: a mapping stays old while nothing of ours can run (partly fixed)

**How it showed.** Stop both processes, and change the file on another node. Its `fsync` returns after the window, and the mapping goes on giving the old bytes. A supervisor that
is late, or has run out of threads, has the same effect for a shorter time. So has a dirty page whose write-back waits for a stopped daemon, for `sendfile` of that page.

**Fix for a stop.** We had taken a stopped process to be one that cannot run. But a POSIX timer can send `SIGCONT`, so the supervisor sets one for the window's end (`fuse/src/supervisor/alarm.rs`).
It counts `CLOCK_BOOTTIME`, so after a suspend it is due at once, where the old wait could go on for 2 s. The supervisor is `SCHED_FIFO`, and `sendfile` waits at [a gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md).

A timer that repeats would not do, by our reading of Linux: it is set again when its signal is taken, and a stop discards a pending `SIGCONT`. So there are eight that fire once, from 0 to 2 s late.
The price is that an operator cannot stop the supervisor, short of a debugger. One test relied on that, and now uses `ptrace`.

We thought of a hook that stops the daemon before a suspend, so that the pages go first. A program that then touched one would wait in FUSE, where Linux cannot freeze it, and the suspend would fail. It was not built.

**Why no daemon can mend the rest.** A load from a mapped page runs no kernel code at all. The page leaves the page table only in `unmap_mapping_range`, which FUSE reaches from
`fuse_reverse_inval_inode` and `fuse_change_attributes`. Both act on a message from a process of ours, and no lifetime is ever checked for a page. So one of our processes must run
between the end of the window and the load, and nothing can make the program wait for that. What remains is worse:

| Option | Why not |
|---|---|
| The writer waits until the node answers | A dead node cannot be told from a stopped one, so its files would never be free again (promise 5). |
| Refuse to map files | Programs could not even be run from the tree. |

**An aborted connection purges nothing.** Linux 7.3 answers every notification with `EINVAL` once the connection has ended (`fuse_dev_do_write`). So after `umount -f` a mapping stays old until the next start
[kills its program](../names/n4-a-dead-mounts-mapping-stayed-old.md). A node that got `QUIT` did that to itself, and logged each refusal. It now stops serving and purges first, for 200 ms at most
(`lapses::a_node_that_quits_leaves_no_page_in_a_mapping`).

**Tests.** In `mappings`, `lapses::a_mapping_is_not_old_while_daemon_and_supervisor_are_both_stopped` and `nor_if_the_supervisor_is_stopped_again_*` failed before.
No test suspends a machine.

## The sentry (X3+)

An outside auditor (a model) counted 817 old reads in one run, each after daemon and supervisor had been killed together. We had dismissed a third process because it would share their fate. It need not.

**Fix.** `mount-sentry` (`fuse/src/supervisor/sentry.rs`) has the connection, the gate and the shared table. It has another name and session, and under the service another control group. If the supervisor has not acted 20 ms after a window's end, it shuts
the gate and purges. Once both have died it does so at once, and ends the mount unless systemd keeps that. So the next daemon no longer kills the programs that map its files (Crash+), and a dead daemon's thread that waits for
its own mount is set free without a next start (F7+). `baton dev kill` leaves the sentry up to 5 s for this.

| Option | Outcome |
|---|---|
| Move the supervisor itself out of the unit | Its stand-in would run there too, and a kill by pid or by name would still take both. Not built. |
| Let the sentry start a stand-in | `pkill -9 baton` would bring the node back. Not built. |
| Have the kernel stop the mappers, by a pinned eBPF timer, or by `F_SETSIG` on a pipe whose other end dies with us | FUSE is not told who maps a file, and a fork makes more. Every program that runs from the tree would be stopped, whether or not its file has changed. Not built. |

**Cost.** One more idle process for each mount, which wakes once a window.

**Tests.** `lapses::a_mapping_is_not_old_between_the_death_of_both_processes_and_the_next_start` in `mappings`, and `sentry` in `restart`, whose three cases failed before.
`sentry::nothing_is_old_after_the_sentry_has_been_killed_too` is expected to fail. The tests of what the next daemon does now kill the sentry first.
