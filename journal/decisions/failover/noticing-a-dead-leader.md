# Noticing a dead leader quickly, and a live one cheaply

**Problem.** The two pull apart. With a heartbeat every 100 ms, a dead leader was replaced in 0.6 to 0.9 s, and an idle node
used 1.77% of a core, 1.37 of it in the shard thread, against a target of 1%. We had guessed 0.3% from the cost of a
packet. The cost is not the packet but waking an idle virtual CPU.

**A broken connection is news.** When a process dies, its kernel closes its sockets. Followers then give up their loyalty at
once and stand in turn, 15 ms apart. Pre-vote makes this safe to get wrong: it takes a majority that has lost the leader.
In 100 simulated kills the next commit always came within 70 ms. Our first version failed its own test, in which 2% of
packets break their connection: a follower stayed leaderless until the next heartbeat, long enough for three to coincide.
Now a leader answers any campaign with a heartbeat.

That test had one seed, and 16 of 600 others failed it. The test was right. A follower that has been made a
[spare](../speed/three-syncs-a-commit.md) hears nothing until the next tick, so one whose connection broke stayed free to vote until its own turn to
stand, up to 50 ms later, and under load three still coincided. Now it hails its leader at once, which a dead leader's followers can do
at no cost. None of 1,500 seeds failed, and the test runs 60. At first the leader answered with a heartbeat to all four. On a very bad network those
broke more connections, which brought more hails, and one simulated run in a thousand became a storm. So only the one that asked is answered.

**Heartbeats slow down with their group.**

| Group | Heartbeat | Answered | A silent death is noticed after |
|---|---|---|---|
| busy | 100 ms | each | 0.7 s (100 simulated power cuts: 0.61 to 0.91) |
| idle for a tick | 200 ms | every second one | the same |
| idle for 10 s | 400 ms | every second one | twice that (under 2.1 s in 30 simulated power cuts) |

The second row alone took the idle node to 1.08% (shard thread 0.70), on 20 nodes and a busy machine, one run each. The
third was affordable because changes waited 2.1 s for the dead node's window in any case. They no longer do, so a mount that is
kept waiting [has the followers look for themselves](the-mount-that-died-with-the-leader.md#a-silent-death).
With it, 20 nodes on a quiet machine idled at 0.63% (shard thread 0.35).

**Not chosen.** Stopping heartbeats altogether, and letting the council's view of liveness start elections, would be cheaper
still. But a shard could then not replace its leader while the council was itself without one.
