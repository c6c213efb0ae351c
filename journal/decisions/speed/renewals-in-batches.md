# Renewals in batches

**The problem.** 4,000 mounts renew 10,000 times a second, and each call costs the council's leader about 100 µs, mostly for its connection. That is its whole thread.

**The choice.** Beyond 512 mounts, each sends its renewals to one of the other seats, which gathers them for 10 ms (`council/src/agent/batches.rs`). A window runs from the sending, so the detour cannot lengthen one.
After 250 ms without an answer the mount asks the leader itself, and then tries another seat.

- A nudge has all mounts renew at once, and they then stayed in step for good. Now each goes back to a phase of its own.
- Each still asks the leader once in 30 to 60 s. Otherwise that connection would close, and the next round of nudges would begin with 4,000 handshakes on the leader's thread.
- The first version batched every renewal that a seat relayed. As 1,000 nodes started, 64 whole maps made an answer of 19 MB. One that is far behind now goes alone, and an answer has 1 MiB at most.

**Not chosen.** Any storage node's agent as the carrier. With 400 of them a batch of ten takes 400 ms to gather, and the leader would have to believe any of them about whom it speaks for. Seats are believed already.

**The gain,** in packets a second, from `growth::each_cost_for_one_node_stays_flat_as_mounts_are_added`. Times were not measured.

| Mounts | The leader, before | The leader | The busiest other seat |
|---|---|---|---|
| 200 | 1,180 | 1,180 | |
| 1,200 | 6,300 | 1,500 | 2,000 |
| 4,000 | over 20,000, by arithmetic | 1,600 | 5,700 |

**What is left.** A seat's load is still a quarter of the mounts', so its thread is full at about 16,000. A round of nudges, and the first renewals after an election, still go to the leader one by one.
