# brim-2: a dead mount kept a full cluster full

**Found by** an outside tester of the fixes for full disks (a model).

**How it showed.** With exhausted disks and one dead workstation, 630 files were deleted in 60 s, and no room came back. With it alive, 4,000 went in 19 s.

**Cause.** A census spared every file that was older than the dead mount's fence, and unlinks were paced by the number of orphans.

**Fix.** A shard that may not grow takes an absent mount to have only [what it has named](../names/stores-4-an-absent-nodes-open-files-are-collected.md), if its leader was there to hear that.
Otherwise the ten minutes stand, unless the shard is exhausted. There unlinks [wait for the census](r1-filling-the-cluster-stops-it.md#unlinks-were-refused), and would get through 512 files in each grace period.

**Cost.** In such a cluster, an unlinked file that the leader does not know to be open can go as soon as its node's lease has ended. That node then gets `ESTALE`.

**Tests.** `full_disks::a_mount_that_dies_in_a_full_cluster_keeps_only_what_it_has_open`. In `a_dead_mount_does_not_keep_a_full_cluster_from_being_emptied` the mount dies just as the disks fill.
That failed before the fix, passed with it, and failed again after unrelated changes: every unlink succeeds, but the room does not come back at once. The new leaders had not heard the mount.
Freeing the files all the same would take them from a node that is only cut off.

## Handing the open files over

**Fix.** From level 9, a leader whose term ends tells the group's other members what each mount that has said all has open. The leader of the very next term takes that as its own knowledge (`shard/src/leader/absentees.rs`). The test passes.

**What failed.** "Tell a shard's next leader what mounts have open" sent the list only to a node that had taken the leader's offer, and the test still failed. We had guessed that cramped nodes hand their shards over.
The log showed that each shard changed its leader three or four times in 1.5 s *before* any disk was full, as the council rearranged the replicas. The consensus layer chooses those successors itself.

To log the list was the other option, and was not built. It takes an entry for each mount, on disks that are filling, and those changes of leader give no notice.

**Cost.** One message to each member at each change of leader, with at most 65,536 numbers. A file that is closed soon afterwards stays on the list for five minutes.

## What is left

A leader that crashes, or is cut off, hands nothing over. Nor does a list pass a failed election. The ten minutes then stand.
