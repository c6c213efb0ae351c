# The council of 1,000 nodes kept losing its leader

**Fix.** [The other seats now answer a crowd](../../decisions/speed/seats-that-answer-for-the-leader.md), and [a node's return moves little](two-nodes-that-return-moved-data-everywhere.md).
A new mount waits for a shard for as long as others are getting leaders, for up to two minutes (`client/src/patience.rs`).

**Tests.** `scale::slow_seats_found_and_restart_a_crowd_under_one_leader_that_sends_each_node_little` in `council`, and `seats::` in the simulator.

The rest of this entry was written before the fix.

**Seen.** [On 500 small machines](../../measurements/1000-nodes.md#founding), two new clusters of 1,000 nodes had 29 and 28 council leaders in about a minute, and most mounts gave `EIO` until that ended.
Later one council's term rose by 48 in 100 s, after two dead nodes had been replaced and had come back. No answer was wrong.

**Cause, as far as it is known.** The leader's one thread serves its Raft peers, its timers and 2,000 callers in turn. Bursts that grow with the cluster keep it from its heartbeats for longer than an election timeout, 0.7 to 1 s.
The simulator shows that much once the thread is charged for packets and bytes. **That the same happened on the machines is inferred:** nobody profiled a seat, and a seat does not log why its term ends.

There are three such bursts. Their sizes are calculated from the code and the map's measured size, and the simulator's counts show all three.

1. **Whole maps.** The map is 144 KB at 500 nodes and 296 KB at 1,000, so sending it to every agent and mount takes four times the bytes: 590 MB. Everybody needs it at founding, and again on falling more than 1,024 changes behind.
   Founding makes about 3,000: a session, a capacity and a shard's leader for each node. One plan can overrun the limit too. When a dead node returns the cluster counts as grown, and the planner evens out all disks, with about one move for each node in a single entry.
2. **Rounds of nudges.** Each new term begins with one, and any change that somebody may wait for brings another, such as a finished copy. A round costs the leader up to six packets for each node, and the gap between rounds is 400 µs for each.
   So steady changes fill a thread that needs 67 µs for a packet, before any other work.
3. **Repeats.** A caller gives up after 0.6 s and asks again, directly or through another seat. The leader still answers the old request, whole map and all, and the caller drops that answer. Mounts that had renewed in batches go back to asking one by one.

## What the real logs show

| Guess | Evidence | |
|---|---|---|
| A long turn of the planner | It first runs 1 s into a term, but 18 of the first founding's 28 changes of leader came within 1.6 s of the last. Timed alone at 1,000 nodes, a round takes 24 to 47 ms, and 83 when it makes 1,000 moves | no |
| A hand-over for being slow | Neither cluster logged one for slow commits. Each set one seat aside as slow, but under `shot`, after founding. A hand-over for a congested disk is not logged | not at founding |
| Any new term starts the next | Five terms under `shot` started no run of elections | no |
| Large answers pile up | The largest node had 711 MB when idle after founding, and the median one 74. Seats that were sampled had 300 to 690 | fits |
| A node's return moves data everywhere | Between `status` before and after the 100 s, 899 nodes changed their number of trios, which takes at least 1,749 moves. The data was 7.6 GiB, on disks of 250 | yes |

We have one seat's log for those 100 s. The rebuild began at 13:04:23, the nodes returned at 13:04:29, and five terms had passed by 13:04:39. So either the rebuild or the first large plan may have begun it.

## In the simulator

The agents, the council and the mounts are the real ones. Shards and stores are stand-ins that announce themselves, report sizes and finish each copy in 0.5 to 3.5 s.
A seat's thread is charged for each packet, and for each byte that it sends. The idle real leader used 23% of a core, which is about 50 µs a packet. 100 µs stands for a starved machine, and 2 ns a byte for that network's 430 MB/s a core.
Each row is one seed unless it has two figures. *Large* counts the seats' packets of over 100 KB, and one that is relayed counts at each hop.

**Founding,** over 30 s (20 for 500 nodes):

| Nodes | µs a packet; ns a byte | Remedy | Leaders | Large | Last second in which a mount lacked its window |
|---|---|---|---|---|---|
| 500 | 100; 2 | | 1 | 3,682 | 5 |
| 1,000 | 50; 0 | | 1 | 3,271 | 1 |
| 1,000 | 50; 2 | | 2 | 4,386 | 5 |
| 1,000 | 50; 4 | | 4 | 2,696 | 3 |
| 1,000 | 100; 0 | | 2 | 18,278 | not settled |
| 1,000 | 100; 2 | | 5 | 9,101 | 25 |
| 1,000 | 50; 2 | keep 6,666 changes | 2 | 3,749 | 4 |
| 1,000 | 100; 2 | keep 6,666 changes | 4 | 11,434 | not settled |
| 1,000 | 100; 2 | that, and five times the gap between nudges | 4 | 8,994 | 25 |
| 1,000 | 100; 2 | send at most 500 whole maps a second | 1 | 9,796 | not settled, and hardly a mount ever had one |

With real shards and stores too, at 50 µs and 2 ns, there were four leaders in the 11 s that we let it run. At 500 nodes there was one in 20 s.

**Two replaced nodes return,** over the next 30 s (20 for the rows marked \*). The plan has about 1,200 steps at 1,000 nodes, and 635 at 500.

| Nodes | µs; ns | Remedy | Elections | Large | Seconds in which over a tenth of the mounts lacked a window |
|---|---|---|---|---|---|
| 500\* | 100; 2 | | 0 | 11 | 0 |
| 1,000 | 50; 0 | | 0 | 2,051 | 0 |
| 1,000 | 50; 2 | | 2 | 3,026 | 0 |
| 1,000\* | 50; 2 | keep 8,192 changes | 0 | 32 | 0 |
| 1,000\* | 50; 2 | at most 128 moves at a time | 0 | 19 | 0 |
| 1,000 | 100; 0 | | 1 | 5,948 | 9 |
| 1,000 | 100; 2 | | 4, 4 | 6,736, 6,673 | 10, 12 |
| 1,000 | 100; 2 | keep 6,666 changes | 1, 1 | 19, 52 | 10, 12 |
| 1,000 | 100; 2 | at most 128 moves at a time | 0 | 92 | 20 |
| 1,000 | 100; 2 | five times the gap between nudges | 3 | 5,403 | 4 |
| 1,000 | 100; 2 | that, and keep 6,666 changes | 0 | 47 | 3 |

At 100 µs the two nodes' replacement had already cost most mounts their windows for a moment, before they returned. A mere hand-over of an idle council cost no window and no second election.

**So the simulator has the step between 500 and 1,000 nodes, but not its size:** five leaders where the machines had 29, and four elections where they had 48 terms.
It charges nothing for TLS handshakes, though a new leader dials whomever it has no connection to, on that same thread. Nor does it charge for encoding changes, or for the host's pauses. We have not measured which of those makes up the rest.

The commit "Experiment: a council of 1,000 nodes that needs time for each byte" has all this, and the planner's timing (`exp_return`). A run takes 11 GB and two minutes.

    cargo build --release -p baton-sim --example exp_council
    env LIGHT=1 RETURN=1 PACKET_US=100 BYTE_NS=2 target/release/examples/exp_council      # remedies: DEPTH, MOVES, GAP, MAPS

## Why nothing was changed

- **Keeping more changes** looked like the small, sure fix, and "Experiment: keep more of a large map's changes" has it with a test. It saves most elections after a return. But on slow seats mounts go without windows for just as long, and the one founding there got worse.
- **Rationing whole maps** keeps the leader and serves nobody. [A queue for them](../../decisions/speed/starting-hundreds-of-nodes.md) failed in the same way on real nodes.
- **Fewer moves at a time** keeps the leader too, but doubles the bad time, probably because the nudges go on for longer.
- **A longer gap between nudges** helps most after a return. But what waits for a round would wait up to 2 s, and we did not measure what that costs a failover.

## What to try next

1. Serve Raft's packets and timers ahead of callers, or on a thread of their own, and drop a request whose caller has given up.
2. Let the gap between nudges follow the leader's load, and keep more changes. Together their fixed forms gave no election after a return.
3. Have the other seats, or a node's own agent, hand out the whole map. Each node fetches it twice today, once for its agent and once for its mount.
4. Do not even out every disk because a node has returned, when they are all nearly empty.
5. Log why a term ends, and profile a seat while 1,000 nodes are founded.
