# Mounts that come and go without disturbing the rest

## The problem

At 400 nodes one visit of a transient mount cost 23,000 Raft packets, 5,900 syncs, and 5,600 nudges and renewals (`crates/sim/examples/growth.rs`).
Each of the 400 shards logged a fence, its release and a mark of calm, and each of the visit's six versions of the map was pushed to every mount and agent.

## Fences

I3 needs only that no write of an expired session is *ordered after* something that knows of the expiry. It does not need an entry before a read is answered.

| Option | Why not |
|---|---|
| A mount that has returned everything takes no expiry number | It does nothing for one that is killed. A request of its own may also still be in the network. |
| Have the council keep the shards on which each session has changed something | A first change on a shard would wait for a commit of the council's. |
| Refuse by the map, in the leader only | Apply would no longer be the one place that checks (I2), and births and snapshots go by the logged number. |
| **Vouch for the expiry, and log it ahead of the next entry** | Chosen. The log is as it would have been, less the fences that nothing followed. |

A leader logs at once, as before, if the session is an *author* on its shard, or if there is a snapshot or a recovery. Otherwise an idle shard logs nothing. A busy one logs one entry, in the same batch as the next, and no release.
A new leader finds the authors from their receipts and floors. A claim of pages left neither, so from level 9 it leaves floors.

`crates/models/src/fences.rs` has five rules, and breaks without any one. The least obvious is that a deposed leader must not vouch from a map that shows its successor, whose announcement may have been answered before the expiry.

Only one fence is in flight at a time. A second would be drawn up from a table that lacks the first's outstayers, and could leave a node unfenced that had been forgotten in between.

## Nudges

The council nudges for a transient mount only if someone may be waiting: it has left with a file open, crashed, restarted, or been evicted. A mount acknowledges other versions with its next renewal. A revocation goes to its own mount alone.
A shard that meets a session or an expiry that its map lacks has its agent report at once. That holds those requests up for one read-index, so the time for which those gather is now at most 10 ms, where 4,400 nodes made it 88.

**The cost.** The lease of a transient mount runs out quietly too, so its locks and unsaved files pass on up to 1.5 s later: two renewals for the notice to settle, and a report for the shard to hear of that.

## Evidence

Packets of all kinds beyond an idle cluster's, for each of five visits or deaths, from `growth::each_cost_for_one_node_stays_flat_as_mounts_are_added`, with 10 storage nodes:

| Mounts | A visit | A death | Packets of one mount in 8 s, idle and meanwhile |
|---|---|---|---|
| 200 | 105 | 16 | 40, and 40 to 42 |
| 1,200 | 55 | 66 | 41, and 40 |
| 4,000 | 54 | 38 | 41, and 41 |

Most are the council's five commits. With 200 mounts the visitor's calls also have read-indexes to themselves; leaving those out of an admission and a goodbye, whose commits prove as much, took 114 to 105.
At 400 storage nodes the example's seven visits add about 65 Raft packets each, and no nudge. 581 fresh seeds of turnover among faults passed.
In 200 visits that each hold a lock, a shard that they do not use logs under 20 entries, not 600.

We took out, one at a time, the fence ahead of the next entry, the search for authors, the mark of a claim, the expiry in the announcement, and the shard's own fetch. A test failed for each.
At first none did for the announcement: the join had been quiet, so the successor's map lacked the session itself, and it refused the write for that.

## What is left

- The first visit to a cluster still brings one round of nudges, since a settled expiry counts as turnover only once some mount has been forgotten.
- While newcomers arrive, each storage node still stores its map for a recovery, at most every 10 s at 400 nodes. So a lone visit costs 400 such writes, and one a second costs 40. The example's syncs cannot be told from those of checkpoints.
- **A killed mount's window lasts 2.1 s, and with a death each second there is always one.** Any change to a file that all mounts cache then waits 1 to 2 s, and so does every shard's failover. Only a shorter window, or a proof of death, can cure that.
- Releasing an author reads all the shard's fences: at a death each second, about 600 rows, and one for each lasting mount.
- Every mount still holds the others in its map: about 1 MB at 4,000, and six small changes for each visit, which ride on renewals.
