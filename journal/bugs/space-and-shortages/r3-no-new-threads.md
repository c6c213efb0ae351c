# R3: a few seconds with no new threads left a mapping stale and commits stalled

**How it showed.** A node could start no thread for a few seconds, as in a fork bomb. Another node overwrote a file that it had mapped, and the
mapping still showed the old bytes 30 s after the shortage. With three idle nodes struck, every write stalled for 44 s.

**Cause.** Idle pools have no thread. When one could not be started, the job waited for the next job, which might never come. The daemon and its
supervisor used the same kind of pool, so both purges failed together.

**Fix.** There is one `Pool` now, in `os`. A thread that cannot be started is owed by a reserve of three, which each process starts early
(`os/src/pool/reserve.rs`). Two of them do the jobs meanwhile. The third only retries, since a job may stick in the kernel. Host names are resolved in such a
pool too, because tokio's resolver panics when it cannot start a thread. So is the control socket read: at first that was missed, and `baton reload` killed such a node.

**Tests.** `shortages`: `threads::a_mapping_follows_another_nodes_write_while_no_thread_can_start` and `threads::a_reload_is_refused_while_no_thread_can_start_and_the_node_goes_on`.
They need the `pids` controller, and say so where there is none.

**Cost.** Three idle threads in each process. A standing thread in every pool would have doubled an idle node's threads.

## Two stuck jobs stop every pool (open)

**Found by** a reviewer of the known bugs (a model). During such a shortage, any two jobs that stick in the kernel hold up all of a process's purges and disk work.

**Tried,** in "Keep one pool's stuck jobs from taking every reserve thread": seven threads, of which one pool gets at most three. Its unit test passed.
But an idle node then had 20 threads, and `an_idle_node_is_small_and_unmounts_on_sigterm` allows 16. Six stuck jobs still stopped every pool: each keeps a thread, so any reserve has such a bound. It was removed.
