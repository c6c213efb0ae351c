# R1: filling the cluster through the mount stopped it for good

**How it showed.** Programs saved small files until three disks had no byte left. Writers got `EIO`, nothing could be read or deleted, the cluster did not start
again, and each log advised emptying the disk.

**Cause.** Small files live in the metadata, and a shard refused to grow only by its leader's own disk. A leader that was short of room handed over to one that
was not, which went on filling its followers. Then [R4](r4-a-shortage-stops-storage-for-good.md) stopped them.

**Fix.** A node that is down to its reserve tells the other members of its groups (`shard/src/room.rs`). Once any of those groups has no majority with room without it,
*all* its shards refuse to grow. So every group keeps a majority that can still delete. On a tight disk, checkpoints are ten times smaller, so that free space is nearly the truth.
No new replica is put on a full node, and [deleting gives the space back](r6-space-of-small-files.md).

Refusing when three voters are `full` in the map is simpler. But names would lose their reserve, and other shards could still use up a disk that one group needs.

**Test.** `shortages`: `filled::a_cluster_full_of_small_files_gives_enospc_restarts_and_gives_the_space_back`.

**Cost.** One `statvfs` a second, or ten on a tight disk. A new message between shard roles. While every other node is full, a dead node's votes are not replaced.

**A second cause: a small disk never came back.** A disk that its groups could do without was still filled to the end, as the price of
[R7](r7-one-full-disk-gives-enospc.md). Deleting files did not bring its node back, since a replica catches up by the log or by a snapshot, and both add before they
take away. The test above met this in about one run of four. Counting the unsaved backlog against the free space was tried first, and could not be enough:
the shards may grow by any amount while the node is out.

**Its fix.** The replicas take entries and snapshots only while the disk can pay for them and keep half of its reserve (`consensus/src/store/space.rs`). A replica that has been held
at that floor for 10 s, or has no room for a snapshot, drops its table, but only once an entry beyond its log has been committed. That proves that three other disks have all that
it had. It keeps its log and its vote, so the group bears the same failures as with a stale replica. It asks for a snapshot, with pauses, until one fits
(`consensus/src/node/hollow.rs`). Meanwhile its node counts as silent, and is replaced if there is another to take its place.

Setting the metadata aside, as for a damaged disk, was the other choice. Such a node forgets its votes, so two of them and one real failure would end a group of five.

**Its tests.** `shortages`: `filled::a_cluster_whose_files_have_outgrown_its_smallest_disks_gives_the_space_back`, and the first test again requires that every node returns. In `baton-consensus`: `room::*`,
and `chaos::faults_cost_no_answer_while_disks_run_out_of_room`.

**Its cost.** Wire version 4, and format 4 of the state file; format 3 is still read. While the tables
do not fit, a node spends up to a quarter of its time trying to fetch them. What a checkpoint will cost is an estimate, not a bound.
A disk that another program keeps under half of its reserve stays out until it is given room.

**Slow to empty.** The script that first showed this with small files allows 60 s for 14,400 unlinks on the full cluster. On an overloaded machine it ran out of time
in most runs. That is the price of a commit there, and not of being full: the unlinks come one after another, so each must take under 4.2 ms. With a load average over 200 on 32 cores,
1,100 unlinks took 4.8 ms each on a full cluster, and 4.7 ms on a roomy one beside it, and none took over 26 ms. An earlier timed copy of the script took 35 s.

**A third cause: a node at its last byte stayed out.** In one of six runs of that script, a small disk went from 7 MiB free to none during the deletions, and still had none
after a restart. That run was not traced, but the code had three faults that give just this. Below its floor a node could owe any amount to its next checkpoint, and a deletion copies
whole pages. With under an eighth of its floor it took itself for another program's victim, and kept its tables. And dropping a table takes room.

**Its fix.** The debt always has a bound. Every node below its floor that is not needed drops its tables, whoever took the room. The [ballast](r10-three-full-disks-stop-the-tree.md) pays for that.
A disk that another program fills for over 10 s now costs its node snapshots afterwards.

**Its tests.** `shortages`: `filled::a_node_with_no_byte_left_comes_back_once_files_are_deleted`. In `baton-consensus`: `room::a_replica_that_has_used_its_disks_last_byte_drops_its_table_too`.

**Found in review.** A leader takes a hollow replica's request as proof that the next entry was committed. But a replica that has just started hears heartbeats
without taking their term. So it could drop its table on a new leader's word, and then ask a deposed one, which committed and acknowledged an entry that only it had.
Heartbeats now count only once the replica takes their term. Test: `room::a_plea_never_makes_a_deposed_leader_commit`.

## Deleting in parallel

Five disks of 80 MiB were filled with 45,688 files of 1,000 bytes. Forty threads then unlinked them in the order of their listings. After 6,260 unlinks every disk had no byte left, and every call gave `EIO`.
An outside tester of stress (a model) traced it.

**Cause.** Entries were admitted by their bytes, and their keys counted only once they had been applied. One entry discarded 256 inodes, each on a leaf of its own, which was the whole reserve.
A needed node could also owe all of its free space to one checkpoint, though the replaced pages are free only two checkpoints later.

| Fix | Where |
|---|---|
| On a tight disk, applying waits for a checkpoint once the unsaved keys have used the credit | `consensus/src/store/space.rs` |
| A needed node's credit is a quarter of what it has left | the same |
| Entries that discard, reap or spare orphans have one inode for each 64 KiB of the smallest cramped reserve. Discards are sorted | `shard/src/room.rs` |
| An exhausted shard [takes only deletions](rebuild-2-renames-stop-a-full-cluster.md). Unlinks slow down beside 512 orphans, and give `ENOSPC` beside 2,048 | `shard/src/leader/exhaustion.rs` |

**What failed.** Making an unlink wait until there were fewer orphans. A mount answers a census only after its own changes, so the two waited for each other.

Holding entries back had a cost that we missed at first: each checkpoint saves a copy of those that wait. In one run of the test a follower took 260 KB in one message, and those copies used its last byte.
On a tight disk a follower now takes only as much of a message as it can pay for, at three times the price.

**Cost.** More checkpoints on a tight disk, and nothing on a roomy one.

**Limits.** A key's cost is still an estimate. Entries that prune a snapshot, recount a quota or release a dead node's locks keep their size, which the reserve of a disk under about 256 MiB may not cover. That was not tried.

**Its test.** The simulator's `cluster`: `full_disks::many_programs_at_once_can_empty_a_cluster_that_is_full_of_small_files`. Before the fix an unlink gave `EIO`.

## Unlinks were refused

**Found by** the test above, on another seed. Unlinks outran the census, which came 3 s later, and met the limit of 2,048 orphans.

**Fix.** No unlink is refused. On an exhausted shard it waits while 512 orphans have yet to be asked about, and the census comes at the next tick, for every kind of inode.
A mount's answer no longer waits for its removals, which open nothing. That was the cycle that had made waiting fail. Orphans that are in use do not count, so they hold nobody up.

A higher limit was the other choice. It only moves the seed that fails. The one refusal left is between a recovery and its repair, when nothing may be reclaimed.

**Tests.** `full_disks::no_unlink_is_refused_as_a_full_cluster_is_emptied`, which failed before, and `a_full_cluster_can_be_emptied_on_any_seed`.

## A trim took the last room

**Found by** that new test, on two seeds of six. A node's storage stopped for want of room, just as deleting had begun to free some. The simulator has no ballast, so a real node would first have spent that.

**Cause.** A trim stores fillers in all free pages, and the file beneath discards those writes. But the branches above the fillers were written, one page for about 60 free ones, and never given back. That was over 250 KB on a disk of 48 MiB.

**Fix.** The marker is now in the fillers' keys, so it shows their branches too (`consensus/src/store/trim.rs`). Holding those takes some tens of megabytes more in the largest trim.

**Test.** In `baton-consensus`: `a_trim_needs_no_room`, which failed before.

## The shards stopped growing too late

**Found by** that test again, on one fresh seed of thirteen. A node had 24 KB left of its reserve of 1.2 MB when deleting began, and then its storage stopped. Again a real node has its ballast too.

**Cause.** The disks were filling at 3 MB/s, and were measured every 100 ms. One measure showed that three nodes were cramped, and only the next that they were needed, by when half of the reserve had gone.
Most of the rest went to entries that had been committed without that node, and that it had yet to store.

**Fix.** A tight disk that has lost room in the last second is measured every 10 ms, until its node is needed (`shard/src/room.rs`).

| Design | The least room on any node, in KB |
|---|---|
| Before | 12 on that seed, and 604 and 716 on two others |
| Smaller checkpoints, with a least credit of 32 KB | 180, 716 and 732. Not kept: it takes up to two thirds more checkpoints. |
| Measuring sooner | 748 on that seed, and 428 or more on thirty others |

**Cost.** A hundred `statvfs` a second on a nearly full disk, while it fills.

**What is left.** A node still counts no room for the entries that it lags by. Their size is unknown to it, and an estimate that is too high would give `ENOSPC` while there is room. That was not built.

**Test.** The seed is in `crates/testkit/failed-seeds.txt`.
