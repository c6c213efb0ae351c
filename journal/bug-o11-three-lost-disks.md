# O11: three destroyed disks ended part of the tree, or all of it

**How it showed.** Twelve nodes lost three disks of one shard. Its paths could be neither read nor removed, so no backup could be put in their place, and `fsck` would not run.
Twenty nodes that lost three council disks lost everything, with 17 disks whole. Yet in both cases nearly all the state was on two other disks. Only a tool was missing.

**The fix** is `baton recover` (`council/src/recover`) and `baton fsck --repair` (`fsck/src/repair.rs`). [The runbook](../docs/runbook.md#three-or-more-disks-are-destroyed) has the steps.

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

## What is left

- A change that only the lost nodes had, and that touched no other shard and freed no chunk, leaves no trace, and is not listed. Nor are the names inside a lost directory.
- Lost nodes that are in fact running, and cut off from every survivor, serve their own mounts until they meet one. To them it is a partition in which they are the majority, and so must serve.
  To the survivors it is a loss. No message tells the two apart, so only the operator can. `nodes_that_were_declared_lost_but_are_only_cut_off_serve_no_old_data` shows it.
- A node that joined in the last seconds before the loss and a blackout may be in no map and no identity, and then is not waited for. This was found by reading.
