# An expiry waits for the shards

**Problem.** Four outside testers (models) each had a change applied after its session's lock had passed on: after `evict --dead`, `evict`, a restart and a crash report.
An expiry settled when the mounts' cache leases allowed. That a shard had stopped taking the session's changes rested on `CUT_OFF`, 8 s, being shorter than `LEASE`, 10 s, and every early expiry skipped that.
The simulator then showed that plain silence was not safe either: a change can wait at a leader that is cut off only just before the lease ends. All nine ways to end a session failed there (`endings.rs`).

## The rule

`settle_expiries` is the only way by which anything of a session passes on. It now also waits until, for each shard, one of these holds (`council/src/fences.rs`):

- a leader has reported that it has logged the fence, or [vouched for it](../speed/quiet-turnover.md);
- `FENCE_WAIT`, 9 s, has passed since the expiry was committed, or since the last report from the node of the announced leader.

A leader proposes for a session only while its map is under 8 s old and shows the session live (`check_author`). So after 9 s it has either heard or stopped.
The seats date each expiry as they apply it, so a new leader of the council does not start the wait again, and each expiry has its own 9 s.

| Option | |
|---|---|
| Make `--dead` wait for the lease | It mends two of the four finds. |
| A mount sends nothing outside its cache lease | The change may already be at the leader. An election in the council would also stop all writes. |
| A leader hears from the council again after each recall | Packets are delayed too, and it puts the council into the path of writes. |
| The council calls every leader | 800 packets for each visit of a transient mount at 400 nodes. |
| Wait only for the shards that the session has used | Its first change to a shard can be the late one. |
| Wait for every shard, with no limit | One shard without a majority would keep every dead node's files. |
| Count a later term as done | Not needed: a new leader reports its fence like any other. |
| **A word to the node's own agent, which rides on its next report** | Chosen. The agent reports at once only if the council has just nudged it. |

The first version left `evict` to use the lease up. Beside a leader that hears nothing while its agent is heard, that took 19 s, and three tests that allow 15 failed.
The rule makes that first wait needless, and expiring at once took 2.1 s. But a test of renewals in batches has an evicted mount go unanswered for two cache leases, and no test was to change. So from level 10 an evicted session has a lease of 5 s.

## Cost

From the fault until another node has the lock, in the simulator's virtual time:

| | Every shard hears the council | Some shard's leader does not |
|---|---|---|
| A crash that is reported | 9 ms | 9 s |
| `evict --dead` | 1.7 to 2.1 s, which is the cache lease, as before | 10 s |
| `evict` of a silent node | 5 s; 10 before | 14 s |
| Silence | 9.9 s, as before | 19 s, or 10 s if that leader's node fell silent with the mount |

The first column was measured, except for the 5 s, and the second follows from the timers. With real mounts on a busy machine, `evict --dead` returned 10.6 s after a rack was cut off, where 0.4.0 took 2.
A crash's handover now waits for the slowest shard's leader: with one stalled for 0.15 s it took 0.17 s, where 0.4.0 took 0.03.

An expiry costs one local message for each shard. If it is urgent, each storage node also sends one more report. Transient mounts that come and go cause no new packet between machines.
A shard that has lost its majority while its last leader's node lives makes every expiry take the 9 s.

## What it does not do

- An entry that a leader proposed while the session was live may be committed late, if the shard loses its majority at that moment. Nobody can know whether it was committed already, and no read of that shard comes between. It is ordered before the handover, and dated so.
- At levels 8 and 9 shards send no word, and the council takes the agent's acknowledgement of the map for one. That covers a node that is cut off or paused, but not a shard's thread that alone is late.
