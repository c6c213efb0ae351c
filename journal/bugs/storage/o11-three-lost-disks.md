# O11: three destroyed disks ended part of the tree, or all of it

**How it showed.** Twelve nodes lost three disks of one shard. Its paths could be neither read nor removed, so no backup could be put in their place, and `fsck` would not run.
Twenty nodes that lost three council disks lost everything, with 17 disks whole. Yet in both cases nearly all the state was on two other disks. Only a tool was missing.

**The fix** is `baton recover` (`council/src/recover`) and `baton fsck --repair` (`fsck/src/repair.rs`). [The runbook](../../../docs/runbook.md#three-or-more-disks-are-destroyed) has the steps.

## Refounding a shard

| Option | Verdict |
|---|---|
| Force the survivors' membership down to themselves | Not built. Commits would be on one or two disks for a while (I1), and raft-rs cannot run our lone voter. |
| The command copies the best table to five nodes | Not built. It needs a second way to send a table, and a record of how far it got. |
| Each survivor takes its table into a new replica, ranked by its place in the log. The other founders start hollow at index 1 | Built, and changed in "Let only the best survivor lead a refounded shard". |
| The same, with the hollow founders just below the best survivor | Chosen. Ordinary elections and snapshots do the rest. |

We guessed that the probation would hold the election until the best survivor had answered. But a group now goes on without one voter after a minute. So when that survivor was cut off
just then, the second led, and a saved file was gone although a disk still had it. `recovery_keeps_a_write_that_only_one_survivor_has` failed so.

- Survivors apply their whole logs, since a follower learns of a commit only with the next entry.
- Whether a shard can go on is judged from its replicas' logs, since the map may be a swap behind. Every survivor of such a shard must answer.
- The index leaps by 2^40. The first design said 2^32, which is one day of a shard at full speed: too little when no replica is left to say how far it had got. The price is seven refoundings a shard.
- Every session expires. That also fences every chunk that a forgotten trio floor would have refused.
- A shard with no replica left is refounded empty. Nothing else needs a special case for it.

## Refounding the council

Its state is little more than the map, and every running node has that. So the new council starts from a *charter*: the latest map that any node or seat has, with its counters moved on by 2^16.
That works even with all five seats gone. As in Paxos, every storage node first promises the new life and only then stores the charter, so two operators cannot found two councils.

A surviving seat may have been off for a while, and a blackout may have emptied every memory. **The first version then lost 8 of 36 files** in the simulator: five nodes had joined since,
the old map did not list them, and two shards that lived on them were refounded empty. Each identity now records how many versions, nodes, shards and trios its last map had.
On a map that is known to be old, no replica is erased, the missing nodes are waited for, and every shard is refounded on whatever is found. Stores hand stray chunks over, as after a write-off.

## The lost machines

| Option | Verdict |
|---|---|
| Void their disks, and let them return as empty nodes | Not built. Their chunks could come back, but an old leader that is still running could order stores to delete. |
| Refuse another life in the handshake | Not built. Mounts and commands have no disk to learn the life from, and a rival could not be told to stop. The field stays 0. |
| Remove them, and carry the life in agents' calls | Chosen. A council answers no agent of a later life, its seats get no witness from one, and its leader stops when one tells it so. |

## Repair

It deletes no inode: names follow inodes, and counts follow names. It leaves alone whatever a prepared transaction touches, since one that is held up looks just like one that was half lost.
The design held garbage collection and `ListNamed` until a repair. We did not: a chunk's name does not say where in its file it went, so no repair could use it, and the hold would stall every rebuild.

## Tests and cost

`sim/tests/cluster/recoveries.rs` has the scripts, two operators at once under power cuts and packet loss, and a random load. `baton/tests/recover.rs` runs the runbook's lines on twelve real nodes,
in 14 s and 26 s. With the council lost, each run of the command first waits 10 s for it. No common call has changed.

## What a second tester found

**Removing one name of a half-moved file deleted it,** since it has two names and one link until the repair.

| Option | Verdict |
|---|---|
| `recover` runs the repair itself | Not built. Mounts are served while it surveys, so that only shortens the window. |
| Refuse removals until the repair | Not built. Every job that cleans up would fail, however little was lost. |
| No shard reclaims an orphan until the repair | Chosen. The other name goes on working, and the repair counts it. Each origin in the map says whether it is repaired, and `status` asks for that. |

A survey drops a flaw whose inode keeps changing, so the hold ends only after one that has dropped none for that reason.

**A replica that was added in the last seconds was erased,** with a saved file that only it had. Identities are written every 2 to 10 s, so an old map passed for the latest.
Writing them before a node acts on each map would put a sync into every failover. Instead the map is now taken to be old whenever a survivor has restarted and so forgotten its own.
The price is that every shard is then refounded. Our first script did not show the loss: its move began only after a minute, when the two silent seats had been replaced.

Both tests gave `ESTALE` for the file before. On real nodes, in a quarter of an hour: three wiped disks of a shard and of the council, bad arguments, the return of the lost nodes, and a blackout of 40 with a seat missing.
`status` had advised a write-off for three wiped disks of one group, and now says that none helps.

## A node that had just joined

**How it showed.** First by reading, and then in the simulator. Two of five nodes are off, a file is saved, a new node takes a replica of it, and the other three are destroyed.
After the recovery the file gave `ESTALE`, although the new node was running. There were three causes:

1. The node was given replicas before the other nodes' identities counted it.
2. One that no identity counted was never asked. It took part only if it registered with the new council before the shards were refounded, and otherwise erased its replicas.
3. The count was checked once that council sat, so a new machine, or a mistyped number after `--lost`, could make it up.

| Option | Verdict |
|---|---|
| Each node syncs before it acts on a map that has a new node | Not built. A slow disk would hold up its reports, and a failover in the same map. |
| A new field in each report says how many nodes the disk counts | Not built. It would do nothing until `baton upgrade finish`. |
| Each disk keeps a file that lists the nodes | Not built. It needs free space, and nodes are added when disks are full. |
| A new node waits until *every* node counts it | Not built. Five nodes with one dead could never be given a sixth. |
| A report acknowledges a map only once the disk counts its nodes, and the planner passes a new node over until all in touch have | Chosen. No message changes. A join waits for the slowest disk's sync and one report, 0.5 s. A hung disk counts as silent after 10 s. |

For the second cause, seats remember who has looked for the council there, a node that hears no council says where it listens every 4 s, and the recovery puts whom it finds into the charter's map.
For the third, it counts before anybody promises a new life, and from level 7 identities also have a checksum of the nodes' numbers. At level 6 a wrong number after `--lost` can still make up the count.

| Test | Before |
|---|---|
| `recovery_finds_a_running_node_that_no_other_survivor_has_heard_of` | `ESTALE` for the saved file |
| `recovery_waits_for_a_node_that_joined_just_before_the_loss_and_is_off` | The recovery went ahead without the node. |
| `a_new_node_is_given_nothing_while_a_node_in_touch_has_not_recorded_it` | It had a replica within 3 s. |

Two first scripts were wrong. With quick disks the second passed before the fix, since the new node also took a council seat, which has every identity written at once.
And dropping the answers to a node's reports did not keep it both ignorant and in touch. A slow disk does.

## What no recovery can know

Two cases remain. Both need an operator to say something untrue, and no message can show that it is.

**The nodes named as lost are only cut off.** Take nodes A to E, and three runs that are alike until some moment.

| Run | Then | What is required |
|---|---|---|
| 1 | D and E die. | A, B and C go on saving files, for as long as it lasts (promise 5). |
| 2 | A, B and C are destroyed. An operator recovers on D and E, with a new machine. | The recovery ends, and its side saves files. That is what it is for. |
| 3 | The link between the two sides is cut, and the operator does the same. | |

A, B and C get the same messages at the same times in run 3 as in run 1, and have the same disks and clocks. So do D and E in runs 3 and 2. So in run 3 both sides save, and neither sees the other's files.
No lease or wait helps, since run 1 has no end. A larger cluster is no different: cut its nodes off two at a time, and let it heal in between, until five are left.

| Way out | Why not |
|---|---|
| Switch the machines off from `recover`, or ask an arbiter | It needs a channel that the cut spares. There is no other service, and such a channel can be cut too. The operator is that channel. |
| The council renews leases only while it hears most storage nodes, and a recovery by most waits a lease out | Not built. It would stop three of twelve that are cut off all at once, but cannot help in the runs above. It needs an electorate that shrinks as nodes die, and stops every shard when half the machines are off, where today those with a majority serve. |
| Merge the two trees when the sides meet | Both may have renamed, locked and overwritten the same files, and given out the same names. No order of those calls explains what programs were told. |

What can be done is to destroy nothing. The lost nodes stop when they meet a survivor, and their disks stay as they were. Started apart from the survivors, they serve their own tree again, from which it can be copied.
`what_cut_off_nodes_save_after_being_declared_lost_stays_on_their_disks` checks that, and passed at once. So did the runbook's steps on six real nodes. `nodes_that_were_declared_lost_but_are_only_cut_off_serve_no_old_data` shows the old answers.

**A survivor is off, and every node that was in touch since it joined is lost.** D and E are off, F joins in their place, and A, B and C are destroyed. D and E then have the very disks that they would have had F never joined,
and in that run they must recover. F cannot wait for them before it holds anything, since they may be dead. So `recover` lists the nodes that it counts before it acts, and says to start any other.

## What is left

A change that only the lost nodes had, and that touched no other shard and freed no chunk, leaves no trace, and is not listed. Nor are the names inside a lost directory.
