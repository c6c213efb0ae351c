# O10: after a blackout, one machine that did not boot stopped its groups

**Seen.** On 40 nodes, 77 of 200 files could not be read, and repair stood still, until an operator ran `carry-on`.

**Cause.** Since [O3](o3-an-old-disk-votes.md), a restarted replica waited for three proven voters or for all five. O3's argument holds for two silent voters, and had been applied to one as well.

**Fix.** Four answers are enough, a minute after the fourth came (`consensus/src/node/probation.rs`). An entry is on three disks, so it is missed only if two of them are old and the third is away.
The minute proves nothing. It only lets a slow machine save the group from that third failure too.

## Options

Each was tried in `baton_models::probation`, which has no clock.

| Rule | Old disks | Outcome |
|---|---|---|
| Wait for all five | 2 | Holds, in 28,000 states |
| Go on with three | 1 | Loses an entry. So two absent voters still take an operator |
| Go on with four, in the latest term that they know | 1 | Loses an entry |
| Go on with four, and leap in terms, as after `carry-on` | 1 | Loses an entry. This was built first, and passed 400 seeds |
| The same, but an answer counts only once its sender has leapt too | 1 | Holds, in 4.2 million states. Chosen |
| The same | 2 | Loses an entry. That is three failures, and the price |

**Our wrong guess** was that only what had been committed mattered. The silent voter may be a leader that is paused, with an acknowledgement that the old disk has forgotten.
A follower that did not need to leap gives it a third, after the other three have elected a successor. No seed found that, but the model's run, written as a script, failed on the real code:
`a_leader_that_four_voters_went_on_without_cannot_commit…`. A leap now travels with the question, and needs no new message.

A voter whose disk is empty, or that a stamp has shown to be old, is not one of the four. Counting it would be the rule of three again.

**Tests.** `four_voters_go_on_a_minute_after…` in `consensus`, and `forty_nodes_heal_unaided…` and `going_on_without_one_node_loses_nothing…` in the simulator, all failed before.
The *blackout* seeds roll one disk back while another node stays away. With the floor left out of the new rule, 21 of the first 50 fail.
Once, on 40 real processes with one mount and a seat missing, the council formed after about 65 s, the tree served by 127 s, and `status` said safe at 132 s. All 200 files were right, and `fsck` was clean.

**Racks.** A rack that stays dark is one absent voter only if no two share it, so the planner now gives each a rack (`voters_per_rack`). A fixed limit of one was rejected: with four racks of eight
and a fifth of one node, that node would be in all 33 shards. So the limit is one only where no node needs over twice the mean number of replicas, and two otherwise.

**Cost.** If the absent node has a council seat the wait is two minutes, since the shards start only once there is a council. Two old disks and a machine that is over a minute late used to lose nothing, and now can.

The model also found [two older gaps](o12-o13-promises-of-an-earlier-life.md) of the same kind, in the restart of a single node.
