# load-5: a reload with many open files lost the node's locks

**Found by** an outside tester of load (a model).

**How it showed.** With 80,000 files open for writing, a reload stopped the mount for 45 s and was called off. The session expired, and another node took a lock that was still held.

**Cause.** The wind-down visited every open file each millisecond, on the thread that also had to return their write tokens and renew the session. And each token went back in a change of its own.

**Fix.**

- After each look, the thread's other work has nine times as long as the look took (`fuse/src/looks.rs`). A stop and a gateway's handover had the same loop.
- Tokens that wait for their turn at a shard go back 64 at a time (`client/src/releases.rs`). A lone one waits no longer than before.
- A [swamped thread keeps its session](../../decisions/failover/renewing-for-a-late-thread.md).

A list of the files that are not at rest would spare the looks. But six kinds of state would have to keep it right, and a slip would hand over with unsaved writes.

**Result.** That reload took 7.8 s with no error, in a debug build on a very busy machine. With 40,000 files, all locked and half of them unlinked, it took 9.7 s. The mount's calls still wait for that time.

**Test.** The simulator's `restarts::a_reload_returns_thousands_of_write_tokens_in_few_changes`, and `looks::tests` in `baton-fuse`.
