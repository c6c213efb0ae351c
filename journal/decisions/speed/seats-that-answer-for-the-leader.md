# The council's other seats answer a crowd

**The problem.** Founding 1,000 nodes took 39 to 88 s, with 16 to 29 council leaders and `EIO` on many mounts ([the bug](../../bugs/stalls/the-council-of-1000-nodes.md)). A crowd of 2,000 workstations [did the same](../../bugs/stalls/surge-4-a-joining-crowd-unseats-the-council.md) on one machine.

**What the profiles showed.** Both are flat. On one machine the kernel had 43% of the council threads' time, copying 6% and TLS about 8%, and no function of ours had 2%. A seat of 1,040 real nodes had 14% in copying, and about a tenth in handshakes, which it had dialled.
So there was no hot spot to mend. The leader paid for a connection, a task and two timers for each call, and for each byte of the map once for each caller. Each election then sent all of them to the next leader at once.

**The least work.** The leader must hear of each renewal, and take a read-index after it. That is a few look-ups. It need not hold the connection, nor send the map, which every seat has.

## The design

It applies from level 10, in a cluster of over 512 nodes (`ClusterMap::is_crowded`).

- **Every seat answers as if it led** (`council/src/agent/carrying.rs`). It gathers renewals and reports for 10 to 50 ms, and asks the leader about them in one `Round`. Other calls go singly, 48 of a kind at a time, over the same connection.
- **The leader sends each change once for each round.** The seat brings each caller to exactly the leader's version from its own replica. It must not go further, since a revocation reuses a notice that the leader has not shown the mount.
- **The leader sends callers away** (`callers.rs`), with the redirect that they already follow. They stay with the seat that answers, so an election moves only a quarter of them, 2 s later. Whoever comes straight back is served, so a mount needs to reach only one seat.
- **Each seat nudges its own callers,** so nobody is dialled. While changes keep coming, the gap between nudges doubles three times, and a mount acknowledges early only if it was nudged.
- **A caller's patience doubles** at its second silence in a row, to 1.2 s, and again if it has no map. A seat holds a call through an election for 300 ms, where it was 100.
- **A seat ranks calls** for [its queue](../../../docs/overload.md#the-council): renewals, then whole maps, then joins.
- **The council keeps as many changes as the map has entries,** where it kept 1,024.
- **A report says which map its sender has,** beside the one that it has stored. An agent was sent the whole map again until its disk had the first. We found that only by counting large packets.

Windows still run from the sending, and the leader still notes each before it answers. So the way that a renewal takes matters only for time.

## What each step gained

`baton bench crowd` joins 2,000 workstations to five nodes, while three real mounts write. These are single runs of release builds, on a machine whose load was over 150.

| Build | A council thread's share of a core | New leaders | Failed calls | Longest call, s | Largest seat, MB |
|---|---|---|---|---|---|
| before | 16% | 11, 12 | 97, 127 | 13.9 | 340 |
| seats answer, and pass each call on encoded in a batch | 16% | 0 | 0 | 0.07 | 104 |
| the same | 10% | 1 | 0 | 11.5 | 143 |
| rounds | 16% | 0 | 0 | 0.1 | |
| rounds | 10% | 0, 1 | 0 | 0.09, 4.2 | 119 |
| rounds, and ranks | 10% | 0, 0 | 0 | 0.1, 0.1 | |

The changes to nudges, patience and the history came with the first step, and were not measured by themselves.

[The simulated founding of 1,000 nodes](../../bugs/stalls/the-council-of-1000-nodes.md#in-the-simulator), at 100 µs a packet and 2 ns a byte, had five leaders, 9,101 large packets and mounts without windows for 25 s.
It now has one leader, 2,039 large packets for 2,000 callers, and every window after 4 s. It also marked 80 nodes silent that were only waiting their turn, so over 32 late nodes now get a whole lease while others are registering.

**On separate machines,** 1,040 nodes on 400 cores were ready 12 s after they had enrolled, with no error and no election. Before, they took 39 s, with 16 leaders and 1,290 `EIO`s. Each is one run, and the second build also had the queue. A restart of all of them has been simulated only, with 520 agents.

The simulator's random histories have too few nodes to be crowded. We ran all of its tests once with the threshold at 0, and no checker found a wrong answer. Three tests failed: one for the patience below, one that also fails on other seeds with no crowd, and one for an `EIO` that a dead writer had rightly caused.

## What lost

- **Batches of encoded calls,** as [at level 9](renewals-in-batches.md), with the seat's version put into each. The commit "Have the council's other seats answer a crowd" has it. Each call still cost the leader a task and a timer, about 20 µs, and each answer repeated the latest changes. The later the leader was, the more of those there were.
- **Sending a caller on at its first renewal.** One that a broken seat had just turned away then lost its window at the next. Now the leader serves it once first.
- **Sending a new caller on only once.** Seats turn callers away while they start, so the leader still sent 94 whole maps as 520 nodes were founded.
- **Passing on every single call.** In the simulator, 1,250 joiners who asked again each 0.5 s kept a slow leader over 0.45 s late, so every answer came after its seat had given up. 291 of 1,500 had a session after 22 s. With the bound, all had one after 10.
- **A patience of 2.4 s for every mount.** It counts at most 1.2 s of one wait against the cluster, so one that was cut off took over 20 s to give `EIO`. That run with the threshold at 0 found it.
- **Not built: a mount takes the map from its own agent.** It would halve the seats' bytes at founding, but does nothing for workstations.

## The costs

- In a crowded cluster a renewal takes one more hop and 10 ms more. While changes keep coming, a notice can take two renewals, 0.8 s, to settle.
- A seat's death costs a quarter of the callers 0.6 s, which their windows cover.
- Level 9 keeps the mounts' own choice of a seat (`client/src/session/carriers.rs`), since a leader of 0.4.0 sends nobody away.

## What stands in the way

- **The four seats still send the map once for each caller,** 150 MB each at 1,000 nodes. Beyond a few thousand nodes, agents would have to fetch it from each other.
- **Each seat has a quarter of the connections.** 2,000 idle mounts took about 9% of a core on each, on that machine.
- **Stopping all nodes cleanly still costs the square of their number.** Each fetches the map from the leader, and asks every mount whether it is stopping (`baton/src/node/company.rs`). Those fetches now wait their turn. That is from reading, and was not measured.
- **A small cluster's leader takes a crowd's first calls itself,** until 512 have joined. In the simulator, 1,500 that arrive in the same instant at 250 µs a packet still cost one election.
