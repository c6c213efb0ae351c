# O8: two reloads at once, beside an absent node, stopped the tree

**Seen.** One node of five was off for maintenance, and two others were reloaded together. Every call failed until the first returned.

**Cause.** A reloaded replica served a [probation](o3-an-old-disk-votes.md) like any other, and only two proven voters were left to answer. [A12's refusal](../commands/a12-a-reload-with-a-rack-down.md) reserves nothing, so both reloads passed it.

## Options

| Option | Outcome |
|---|---|
| Rely on [going on with four](o10-a-blackout-with-one-machine-away.md) | The tree stops for a minute or more, and for good if two nodes are away |
| Have the council hand out turns to reload | Not built. It needs a council while its own seats reload, and a node can still die during another's turn |
| Mark the disk as cleanly stopped | Not built. An old copy of the disk has the mark too |
| Tell the successor where the log ended | Chosen |

Just before `exec`, the process stops its replicas, syncs, and puts each log's id, its number of records and its proven replicas in the environment (`consensus/src/succession.rs`).
The successor spares those replicas their probation only if it recovers exactly that log. It takes the variable out of its environment, and only the same pid may use it, so no later daemon gets a proof that has aged.

**Tests.** `reloads_at_once_stop_no_group…` and `a_reload_does_not_vouch_for_a_disk…` in the simulator, and `two_reloads_at_once_beside_a_dead_node_stop_no_group` on real nodes.
`a_reload_is_not_done_while_the_nodes_replicas_do_not_vote` needs a probation, so its successor is now denied the proof.

**Cost.** A reload waits for its last sync, up to a second. After that it goes ahead without a proof. A stand-in and `systemctl restart` get none either, so A12's refusal stays.
