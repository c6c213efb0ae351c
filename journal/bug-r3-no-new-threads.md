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

## Two stuck jobs stopped every pool

**Found by** a reviewer of the known bugs (a model). During such a shortage, any two jobs that stuck in the kernel held up all of a process's purges and disk work.

**Fix.** The reserve has seven threads, and gives one pool at most three. That costs four more idle threads in each process.

**Test.** In `baton-os`: `with_no_new_threads_one_pools_stuck_jobs_hold_up_no_other_pool`, which failed before.

**What remains.** Three stuck jobs hold up their own pool, and six all pools, until a thread can start. Each stuck job keeps a thread, so any reserve has such a bound.
