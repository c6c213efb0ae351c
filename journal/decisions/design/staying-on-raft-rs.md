# Staying on raft-rs 0.7.0

**Problem.** Every shard and the council run on raft-rs, whose last release, 0.7.0, is from March 2023. A design review of 0.3.1 called it our main risk among libraries, and advised vendoring its head.

**Choice.** Keep 0.7.0, as `Cargo.lock` pins it. This was decided by reading: no other option was built or timed.

## What we use

Only `crates/consensus` depends on it, and 12 of that crate's files name it. The library does elections, log matching, joint consensus and read-index. The log, the tables, the messages' encoding and the transfer of snapshots are ours.
**No byte on a disk or on the wire is in its format,** so changing it later needs no format level.

We also reach past `RawNode` into `raft_log`, `prs`, `msgs` and the election timer: to apply an entry before the local sync, to append in batches, to hold messages back, and to draw timeouts from the simulator's seed.
Any other version must be checked at each of those places.

## What its age costs

| From `Cargo.lock` | The concern | What it means here |
|---|---|---|
| `protobuf` 2.28.0 | RUSTSEC-2024-0437: crafted input overflows the parser's stack. Version 2 will get no fix. | raft-rs calls that parser in one place, for a proposed change of members. We append those directly (`log.rs`), and our messages cannot spell a proposal (`message.rs`). So no peer's bytes reach it. |
| `fxhash` 0.2.1 | RUSTSEC-2025-0057: unmaintained | It hashes the numbers of a group's replicas, and of our own reads. Upstream's head still uses it. |
| `protobuf-build` 0.14.1 | It needs `protoc`. | One more package to install before a build |
| `rand` 0.8, `thiserror` 1 | Older major versions | Some build time |

So an audit of the lock file will report two advisories, and we know of no way to reach the first.

Upstream is slow but alive. Its head, b7a2521 of December 2026, is 32 commits past 0.7.0. By their titles, most are lints, documents and dependencies. These change behaviour:

| Upstream's change | For us |
|---|---|
| 557: a late refusal must not take `next` back below `matched` | `node/inbound.rs` drops such refusals. |
| 537, 543, 561: a leader may apply entries before it has synced them | `Node::applied` does that already. |
| 604: a new leader queues reads until it has committed in its term | Our leader takes no read until it has applied an entry of its term (`Replica::observe`). |
| 589: shrink the buffer of unsynced entries | Each group keeps the capacity of its largest batch. We have not measured that. |
| 530: scan for unapplied changes of members in pages | It bounds the memory of a candidate with a long backlog. We have not measured that. |
| 552: an option not to forward proposals | We forward none. |

We saw no fix for a lost or reordered commit among them.

## Options

| Option | Gain | Cost |
|---|---|---|
| **Keep 0.7.0** | The code is what every simulator seed and fault trial has run. | Two advisories to explain, and `protoc` |
| Vendor the head, with its prost codec | It drops `protobuf`, and brings 589 and 530. | We would own a copy of an unreleased library. `fxhash` stays. Its 537 changes code that we reach into. |
| Depend on the head by its git hash | The same, with no copy | The same checks, and a build would need more than a registry. |
| openraft | Regular releases | A rewrite of a crate of 7,000 lines, including all that decides when a replica may vote |
| Our own Raft | No dependency | The same rewrite, without other users to find its bugs |

## When to think again

- Upstream makes a release: take it, with the prost codec, and run `scripts/soak` and the simulator's sabotage.
- A bug is found in 0.7.0 that our side cannot guard against, or a compiler stops building it: vendor 0.7.0 with that one patch.
- Any change lets a proposal or a peer's bytes reach raft-rs in protobuf's encoding: the first advisory then applies.
