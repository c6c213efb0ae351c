# Operators' commands beside further failures

**The problem.** [O5](../../bugs/storage/o5-one-disk-after-a-carry-on.md) needed a command and then one more failure. The simulator had both, but each in a story of its own:
after its `carry-on` nothing else went wrong. And `status` was taken at its word only on a cluster that no operator had touched.

**What was built.** An *operation* (`sim/src/nemesis/operators.rs`) draws six to fifteen moves from a few kinds: nodes go down and return, blackouts with late machines or an old disk,
lost disks, drains with removal, maintenance, reloads, new nodes, and the most drastic command that `status` names. One rule makes any loss a bug:
at most two disks are lost between two times that `status` says that any two nodes may fail. When it says so, two nodes often lose their disks in that instant, while the absent stay absent.
The cluster must then serve within 30 s, and `fsck` must find every file in reach.

Two things that the commands warn of are left out: `carry-on` is not mixed with an old disk, and no disk is lost while a node that was away at a write-off has yet to return.

A check of `status` against the simulated disks, with no blow, would cost nothing and could run at every poll. It was not built, because it would need a second model of when a group can elect,
and the one bug below lay in exactly that.

`baton check run operate` tells one such story on real nodes.

## What it found

| Build | Seeds | Failed |
|---|---|---|
| With O5 put back (`absent-disk`) | the first 200 | 7. Six never had a council again |
| With O5 fixed, before old disks were added | 1,650 | 2, which passed once the next paragraph's bug was mended |
| With old disks too, on fresh seeds | 3,429 | 0 |

**A new shard could be born without a majority.** A node joined, `status` said safe, and two others died. Before they were marked silent, the planner founded a shard on them and the newcomer.
A founder skips its probation if the shard was not in its first map, but the newcomer's first map came after the shard. So it waited for the dead, and the shard had no leader. Nothing was lost.

The first fix had the planner wait until the newcomer had reported that it runs shards. That delayed each new shard, and `a_new_shard_does_not_wait_for_a_founder_that_has_died` could no longer set its scene.
Now the answer to the agent's first question, which comes before it registers, says which shard will be made next. Test: `a_new_shard_serves_though_two_nodes_die_before_the_newcomer_has_its_first_map`.

**What it seldom reaches.** Of 80 seeds, 7 wrote off disks and none wrote off a trio, which takes three holders away for a minute while the council stands. The absences and the scripts in `copies.rs` cover that.
