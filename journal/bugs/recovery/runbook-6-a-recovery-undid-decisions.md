# runbook-6, runbook-5, Read-only+: a recovery undid operators' decisions

**Found by** an outside tester of the runbook (a model). The loss of a read-only limit was known.

**How it showed.** Two seats were away, and the other three were then destroyed. After `recover` a named snapshot was gone, with a file that only it had (runbook-6). So were quotas and an `upgrade finish`.
A drained workstation mounted, and overwrote a file (runbook-5).

**Cause.** All of those are in the map, which only the seats stored. After a blackout the council was refounded on an old seat's log, although other survivors had seen the later map.

## What any survivor has heard

Every storage node now stores its map whenever the *policy* in it changes (`council/src/policy.rs`), and acknowledges that version only afterwards. An operator's command returns once most storage nodes have, or all that are in touch.
A recovery takes the latest map from any disk. So it also works with all five seats lost and every node restarted, which it used to refuse.

| Option | Verdict |
|---|---|
| Ask the shards for their snapshots | It saves their numbers, but not their names, nor any other decision. |
| Wait for every node in touch | One slow disk would hold up each command. |
| Store every version | Each failover would cost every node a sync. |

A full disk acknowledges without storing, or nobody could delete a snapshot to make room.

An outside tester of the operator's tools (a model) then found a transient mount that had stayed up, and was refused for good since no stored map listed it (admin-5).
A new one now has the map stored too, but at most every 2 s, or 10 s with 400 nodes. One that joined within twice that time of the loss may have to join again.

## What no survivor has heard

In runbook-5 both survivors had been cut off. To them, a stolen workstation looks just like one that is switched off.

| Option | Verdict |
|---|---|
| `drain` keeps a list on its own machine | That machine was in touch with the lost nodes only, so it is most likely one of them. |
| Put limits into certificates | It does nothing for a revocation, or for certificates that exist. |
| Shut every workstation out | Mounts are promised to go on. |
| Shut out those that have not stayed mounted, if over half of the storage nodes are lost | Chosen at first. With half of them left, some survivor has each removal. |

Such a workstation is left draining, which needs no new format or command, and every role refuses it. A refounded council also refuses a mount that it does not list, since it cannot know its limits.

**What is left.** A workstation's word that it has stayed mounted is believed, during the command only. A drain that at most half of the storage nodes ever heard of is lost with them.

The same mistake was in the polls by which the council asks shards for new quota counts. They were ordered by its term, which went from 5 to 2 in a recovery. They now count its life too.

## Cost and tests

Each storage node writes its map, with three syncs, at each start and each such change, a scheduled snapshot included. Commands wait for that. In a small cluster, workstations that restarted must be let in by hand.

The tests are in `sim/tests/cluster/recoveries/policy.rs`, and each failed before. A recovery can now name a node that had just joined, so
`recovery_waits_for_a_node_that_joined_just_before_the_loss_and_is_off` checks that, and then deletes the stored map to check the count as before.

## What only a mount has heard

A workstation that was cut off during its drain has stayed mounted, and so was let in. `recover` now asks every workstation which ones its map shows as removed, and shuts those out too.
A hostile one can so have others shut out, which the command lists, but can let nobody in. `recovery_keeps_a_drain_that_only_another_workstation_had_heard_of` failed before.

**The rest cannot be fixed while mounts go on.** Cut a workstation off together with the later survivors. Drain it in one run and not in another, and destroy every other machine. All that is left has the same bytes in both runs, so a recovery admits it in both or in neither.
A drain that waited for those survivors would not help: the workstation would then not be shut out even before the loss.

## Shutting every workstation out

So the promise that mounts go on unasked gave way. Whenever the council is refounded, every workstation is shut out, and `baton readmit` lets all in but those that the operator names.
The operator is the only one left who can know. The cost is one command: every mount has lost its locks and unsaved writes anyway, and jobs have to wait for the repair. No mount is made again.

The rule about half of the storage nodes went too. It was unsound: a drain returns once all nodes that are in touch have stored it, and those may be the three that are then lost.
`recovery_keeps_a_drain_that_most_storage_nodes_were_away_for` shows that, and `recovery_keeps_a_drain_that_no_survivor_had_heard_of` now passes.

| Option | Verdict |
|---|---|
| Have a drain wait for a true majority of the storage nodes, and keep that rule | It spares large clusters the step. But a stolen machine's drain could then not finish during an outage, and one that was cut short would be in doubt again. |
| Remove for good those that another mount calls removed | One hostile workstation could have 400 removed. `recover` only prints them in the `--except` of the command that it names. |
| Have `readmit` ask the mounts itself | By then their renewals have brought them the new map, which lacks the drain. |

A transient mount that is shut out is not forgotten meanwhile, since adding a machine can take over ten minutes. `HasStayedMounted` is no longer answered.

## What a machine that is shut out says

The cluster drops every call of such a machine's onlooker. So `baton status` there waited 14 s, said that the seeds did not answer, and advised `baton recover --lost` for a healthy cluster. Its own mount dropped `explain --recent` too.

The mount does know, since the council answers its `Join`. It now sets a flag in the process, and the node answers each enquiry that needs the cluster with the cause and `baton readmit`. A mount also answers its own machine's onlooker.
Letting the onlooker fetch the status would have been simpler, but the machine may be a stolen one. A new message to the mount would have changed the wire format for a question that never leaves the process.

`the_runbooks_steps_let_a_workstation_in_again_with_no_remount` checks both commands, and failed before.
