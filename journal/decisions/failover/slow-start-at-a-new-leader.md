# Mounts start slowly at a new leader

**Problem.** At [the peak of 400 machines](../../measurements/400-machines-on-quiet-hosts.md#the-peak), changes to one shard waited for over 15 s, and 721 calls gave `EIO`.
We took that for one slow leader whose commits queued, and set out to move such a shard to a quicker node. **That was a wrong guess.** The raw reports show three things against it:

- The waits name one shard, but three leaders: nodes 279, 267 and 244. It had been moving all along.
- No leader's wait for a commit is among the longest, though waits for recalls of 0.8 s are.
- Mounts waited 8 s for `Watch`, which they send at a new term. They waited 10 s for `Lookup`, `Stat` and `Enter`, hundreds of times on the same two directories of that shard.

And a leader never waits for its own disk once a majority has the entry. In the simulation below, syncs of 500 ms on the leader made no call take over 18 ms. With 200 ms on every disk the longest took 446, since commits share syncs.

## The cause

A new term voids the shard's tokens. If every path goes through one of its directories, all 6,400 threads ask for that directory within some milliseconds.
A shard's thread on those machines took 0.2 ms of CPU for a request, and 0.5 ms with its waits for a core. So the queue was seconds long, and two things kept it so:

1. Heartbeats wait in the same queue. Mounts tell the followers of their doubts, the followers elect another leader, and its term voids the tokens again.
2. Each request that is 100 ms late brings a probe and then a hedge, and after 0.9 s it is sent again. The leader answers all of these, too late for anyone to be listening. That alone is more than it can do, so its queue grows with no further election.

The simulator could not show this, since a role's work took no time there. It can now charge a role for each packet.
We have no logs from that run, so we do not know what began the first term. That this was its cause rests on the symptoms, which are the same.

## Options

In the simulator, 400 mounts have 16 threads each, which walk through one directory. Its shard also gets 450 cold stats and 50 changes a second. Its leader is paused for 1.2 s.
Each cell has the longest call in the next 17 s, and the calls that failed, from one seed. The code is in the three commits "Experiment: …" before "Keep a farm's mounts from swamping a shard's new leader".

| | A request takes 0.2 ms | 0.4 ms |
|---|---|---|
| as before | 17 s; 770 | 17 s; 6,055 |
| one probe in 500 ms | 17 s; 113 | 17 s; 6,078 |
| one doubt a second | 16 s; 14 | 17 s; 6,233 |
| each request's timeout doubles, up to 3.6 s | 17 s; none yet | 16 s; none yet |
| a query waits for an identical one in flight | 2.4 s, and 14 terms | 16 s; 2,181 |
| that, with fewer probes and doubts | 1.0 s | 17 s; 221 |
| a lookup waits for any other in its directory | 0.5 s | 8.7 s |
| **A:** after a new term, a limit on each mount's lookups in flight | 0.9 s | 15 s |
| A, which a timeout starts again too | | 13 s |
| **B:** no doubt, probe or hedge for 4 s after a new term or a timeout | | 18 s; 1,837 |
| **C:** a timeout doubles the mount's next for that shard | | 17 s; 3,153 |
| A and C | | 16 s |
| B and C | | 18 s; 1,170 |
| **A and B** | **0.6 s** | **1.1 s** |
| all three | 0.6 s | 1.1 s |

**Choice.** A and B (`client/src/slow_start.rs`). Neither does without the other. C took 7 s down to 6 and 17 to 15 at 0.8 ms a request, and would slow the search for a way round two cut links, so it went.
Waiting for another lookup in the directory would cost every parallel lookup in a large one a round trip.

- The limit begins at 512 divided by the number of mounts. It rises by one with each prompt reply, and is lifted at 32. A query that has waited looks in the cache again, which is where most of them end.
- A turn lasts for one attempt, and "still working" counts as a reply. So queries that the leader holds keep others out for 0.3 s, and not until their own end.
- At first only prompt replies raised it. A distant workstation would have kept a limit of one for good.
- No message changed, so it works at level 8, for each mount that has the new release.

| Longest call | Before | After |
|---|---|---|
| a request takes 0.1 ms | 2.3 s, and 25 terms in 17 s | 0.5 s, and 2 |
| 0.4 ms, and the leader is killed | 17 s; 6,136 failed | 0.6 s |
| 0.4 ms, and it loses power | 17 s; 6,228 failed | 1.3 s |
| 0.4 ms, with 1,000 mounts | | 2.3 s |
| 0.8 ms, two seeds | | 7 and 17 s |
| no time at all, and it loses power | 0.4 s | 0.4 s |

## With real processes

The last experiment also has `baton bench crowd walk`: the same load from 400 clients with no kernel, on five daemons whose shard threads sleep 0.3 ms for each packet that they receive. The leader's process is stopped for 1.2 s.
These are debug builds on four cores of a saturated machine, in turn, for 25 s each. So the last two rows do not differ by more than the noise.

| | Longest call, s | Calls that failed |
|---|---|---|
| before | 35; 17 | 15,490; 19,128 |
| A and B | 6.0; 3.1 | 0; 0 |
| all three | 1.9 | 0 |

In the second run of the first row the mounts saw no new term at all: the backlog of the pause was enough. In each of the other four, one or two nodes took their mounts' detours for cut links, and declined to lead for a minute.

## What it costs, and what is left

**It applies above 48 mounts.** Without it, 56 mounts got over the pause in 1.1 s at 0.4 ms a request, 100 took 4.7 s, and 200 failed. So smaller clusters keep their quick doubts and hedges.

In a larger one, for 4 s after a new term or a timeout, a cut link costs a mount 0.9 s instead of 0.15. A second silent death in that time is noticed only by the missing heartbeats.
While a new leader may show some things and not others, a mount's query for the first kind can wait behind those for the second, until the notice has settled.

**No gain has been shown on separate machines.** The peak was not repeated. [With 1,000 nodes](../../measurements/1000-nodes.md), `shot` collapsed at its frames' shard with and without it, and did 76 tasks a second against 80, on other machines.
It only moves the limit: one request from each mount must still fit into about a second. Changes, opens and reads are not limited, so a directory that all mounts write to can still swamp its leader.
The rest of the cure is at the leader, which should serve its peers and timers ahead of mounts, and drop requests that nobody awaits any longer. That changes how every connection is read, and was [built later](leaders-that-outlast-overload.md).
