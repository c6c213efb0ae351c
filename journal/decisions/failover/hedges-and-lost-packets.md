# Hedges, and lost packets

**Problem.** Beside one link that was cut one way, a mount waited 0.9 s before it took a detour, and a leader 0.6 s before it relayed a recall. Beside a node that lost 5% of its packets, each loss cost TCP's 200 ms.

| Change | Why this way |
|---|---|
| After 100 ms of silence from a shard, the mount sends a probe. If that has no answer in 50 ms, a copy of the request goes through another member. | A copy at once would double every wait for a lock or a recall. A link that is long or has a backlog gets none. |
| Such a copy is marked as a hedge. | A leader that many mounts reach by detours gives its shards up. An overloaded cluster would otherwise keep moving its leaders. |
| A leader's call that is 320 ms late is repeated through a relay. | Whoever is called answers within 300 ms. |
| Each socket's least timeout for retransmission is 50 ms. | A hedge at 150 ms gains little over TCP's 200, and covers neither Raft nor the stores. It stays above the 40 ms for which a peer delays acknowledgements. It needs Linux 6.15. |

Debug builds on four cores of a saturated machine, eight nodes, `shot` at 4 tasks a second, one run of 30 s each. With no fault the longest task took 0.44 s.

| Longest on a healthy node, s | Task, before | After | Any other call, before | After |
|---|---|---|---|---|
| One link cut one way | 1.29 | 0.48 | 0.91 | 0.34 |
| The hot directory's leader loses 5% | 0.90 | 0.30 | 0.70 | 0.12 |

The changes were measured together. Only the hedges can act in the first row; their share of the second is not known.

**Not built.** After a rack's death, a new leader still waits for a window. It may pass over one straggler only, since the log's promises to withhold name one node.
To name a rack, a leader would have to keep tokens from all of that rack's mounts, and each of their opens of a contended file would cost a commit.
