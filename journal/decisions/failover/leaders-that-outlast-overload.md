# Leaders that outlast overload

**Problem.** 0.4.0 was quick until a leader fell behind, and then lateness made more work. [At 400 nodes](../../measurements/0.4.0-at-400-nodes.md) `render` did 358 tasks a second with one thread on each mount, and 185 with four.
Every request began as it was read, in the one queue of tasks that also runs Raft. So a backlog cost heartbeats, and each new term voided the tokens. Mounts doubted, probed and hedged at 100 ms, and asked again at 900.

[The manual](../../../docs/overload.md) describes what was built.

## Options

| Option | Verdict |
|---|---|
| Ration only the start of a request, as the design review proposed | Built, and lost. A change's first step costs little. The rest comes later and all at once: at a commit, a recall's end or a new leader's notice. |
| **Ration every step of handlers and of the leader's tasks** | Chosen. An idle role runs them as before, in the same order. |
| A thread for Raft | Not built. The roles' state is shared without locks, so that is a rewrite, and it would keep a leader that serves nobody. |
| A limit on requests in hand | Not built. A request that waits for a recall would hold a place that the recalled mount's flush may need. |
| An early reply to each queued request, as Lustre sends | Not built. It adds a packet to each request just when there is no time. One probe covers all of a mount's for up to 2 s. |
| Drop a request when its retry arrives | Not built. A mount now asks again only after the leader has dropped the first copy for its age. |
| A window at the mount that stays small while the leader is late | Built both ways, and lost: see below. |
