# Delaying a local cluster

**The problem.** Over loopback a round trip takes about 10 µs, so a design that makes a thousand of them in a row looks as good as one that makes ten.
We wanted a delay that also works on older releases, to compare them with today's.

| Option | Verdict |
|---|---|
| `tc netem` | The kernel that we test on is built without it. |
| A delay in our own transport | It cannot delay an older release, and it would ship in every node. |
| A TCP relay in front of each node | It needs no root. But a dead node's port would accept connections, which changes how a crash is noticed, and an older cluster would need new settings and a restart. Not built. |
| nftables' `queue` | That kernel lacks it too. |
| **iptables' `NFQUEUE`, and a process that accepts each packet later** | Chosen. The packets stay in the kernel. Handshakes and refusals are delayed like data, and cuts still work. |

**How true it is.** 300 exchanges of one byte, and then 500 MiB one way, between two addresses of a cluster that release 0.1.0 had started. One run each, on four cores that other tests kept busy.

| Asked for, ms | p50 | p99 | MB/s |
|---|---|---|---|
| 0 | 0.01 | 0.13 | 2,779 |
| 0.5 | 0.74 | 1.44 | 2,030 |
| 2 | 2.29 | 7.27 | 760 |

The `nfq` crate does not give out its socket, so the process cannot wait for a packet and a timer at once. It polls every 40 µs while it holds any packet.

**What failed.** The first version lost its delay in silence whenever another cluster on the machine was healed. Removing a chain makes the kernel drop every queued packet, our verdict on one then
gave `ENOENT`, the process ended, and `--queue-bypass` let everything through. Its test failed three times of three beside one that heals. That error is now ignored, and there is no bypass.

**Acting as another user.** `baton bench --user` changes the ids of the tasks' threads only. The set-up, the publisher and the final checks stay root's, so the files are not the reader's.
