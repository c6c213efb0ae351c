# A mount's long waits showed nowhere

**Found by** the outside testers (models) of [record-1](../stalls/record-1-growth-waited-for-strangers.md). Calls hung for a thread on another machine, and neither `baton status` nor `baton explain` told of it.

**Cause.** Both asked only the council and the shards what was waiting.

**Fix.** Each mount keeps a table of its waits (`fuse-coherence/src/waits.rs`), which both commands ask for. It logs those that pass 4 s, three a second at most.

- A wait for a thread names it: a reader before a file grows, a caller that has changed a file, or one that has yet to act on a reply.
- Each refresh, purge, yield and push for another node is entered with its file.
- So is each call of a program, but for locks. A wait whose cause has no entry thus still shows its node and file.

| Option | Why not |
|---|---|
| The shard says whom it awaits | It knows no thread, and nothing of a wait within one node. |
| A field in the mount's activity | A bounded list could lack the file that `explain` asks about. |

**What is left.** A thread that holds a lock of the kernel's is not named, only its node. Nor is a call shown that is held at the gate. A wait for a reply to land names no file, so `explain` lists it for any.

**Cost.** An insertion and a removal in a hash table for each request, which was not timed. `explain` asks every mount, and both commands wait up to a second for one that is silent.

**Tests.** `status_explain_and_the_log_name_*` in `watching` failed before. In one run with a mock of a starved reader, both commands named that thread and its node, and then the writer that it held up on another.
