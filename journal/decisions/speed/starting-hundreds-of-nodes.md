# Starting hundreds of nodes at once

**Problem.** The design asks for start-up and idle cost to be measured early, since either could force a redesign. Every
figure here is from `scripts/idle-cost`: real nodes, all mounted, confined to 12 cores of a 32-core VM whose other cores
and disk were busy. Each row is one run.

| Build | Nodes | Ready in | Council elections | Idle node, of a core | Council leader |
|---|---|---|---|---|---|
| first | 100 | 4.3 s | 1 | 1.6% | 8.6% |
| first | 400 | 72 s | 24 | not reached | |
| P-256 keys; the whole map encoded once | 400 | 18 s | 2 | 1.5% | 20% |
| the council's thread at a higher priority; fewer Raft heartbeats | 400 | 11.7 s | 1 | 1.3% | 39% |
| the same | 1,000 | **not in 75 s** | about 40 | | |
| founding planned off the leader's thread; large updates queued | 1,000 | **not in 78 s** | 14 | | |
| no such queue; short first detours; idle Raft groups doze | 400 | 9.6 s | 1 | 0.8% | 16% |

In the last run a node had 22 MiB resident (7 private), 10 threads and 56 descriptors, and the council's leader 52 MiB and
1,459 descriptors. The 39% was taken while leaders were still being moved back to the nodes that had started late.

**Later, on 32 quiet cores,** 400 nodes were ready in 4.2 and 5.0 s, and 1,000 in 35 s, with 1,122 warnings that we did not read.
[A later entry](../../measurements/the-farm-again.md#before-the-fixes) has the rest.

**On 12 cores, 1,000 never became ready.** At the time they needed about 13 cores just to idle, and had 12, so those runs
cannot separate the design from the machine. In the simulator, with the real
agents and council and scripted mounts, 1,000 nodes start, cost the council 9,100 packets and 250 KB a second, and all have
their windows 3 s after its leader dies (`COUNCIL_NODES=1000`, `crates/council/tests/cluster/scale.rs`).

**What was in the way.** The council's leader is one thread. Whatever holds it for 0.6 s costs an election, and every election
makes all the nodes call again.

- *Handshakes.* We expected the map to be the cost, but the top of the profile was P-384, our certificate library's default.
- *The map* was next: it was cloned and encoded for each newcomer. It is now encoded once, and so is each change. The second
  of those is not shown to help: the one time that we timed it, from cold, 1,000 changes took 0.8 ms before and 1.0 ms after.
- *The founding plan* takes 0.95 s for 1,000 nodes. Leader after leader was deposed while working it out.
- *Relaying.* A node that cannot reach the leader goes through another seat. But a leader that is starting fails everyone once,
  and then all went through the same seat for five seconds, which doubled the packets. The simulator's counters showed this.
  A first failure now causes only a 0.3 s detour.
- *Silence.* Marking hundreds of late nodes silent, and then not, is hundreds of changes for everyone to fetch. When a quarter
  of a large cluster is late together, the marks now wait.

**What failed.** We queued the large updates, sixteen to each turn of the event loop, to leave room for heartbeats. No node
mounted for a minute. Our guess is that in a first-come queue with a deadline, each caller's turn came as its time ran out. The
queue was removed without that being confirmed.

**What breaks next.** At 1,000 nodes a round of planning takes 12 ms on the leader's thread, and 100 ms when a tenth of the
nodes are to be replaced. The map is 225 KB, and each node keeps four copies. At 10,000 nodes both the planning and the 45,000
calls a second would outgrow one thread, so renewals would have to be gathered by other nodes first.
