# Quota+: three ways past a quota

**Found by** the quotas' author (a model), and listed in the manual. Stores into a mapping still pass a quota. The other two are fixed.

## No council

**Seen.** Each shard took all the room that it had last heard of. In the simulator, three let 30 files into room for 10.

**Fix.** Once the council's answer is overdue, a shard supposes that every other has grown as much as itself since the last whole figures. That gives each an equal share.
Its figures never refuse anything, so a change beyond the share waits for the council. To make every change wait would have stopped roomy trees at each election; that was not built.

**Cost.** With 400 shards the share is small, so a busy writer in a nearly full tree waits out an election. Below format level 8 nothing changes.

**Test.** The simulator's `shards_that_hear_nothing_of_each_other_share_what_was_left`, which failed before.

## Stores into a mapping

`fuse_page_mkwrite` in Linux's `fs/fuse/file.c` sends the daemon nothing. So it sees only the page's read, which a load causes too, and its write-back. To refuse that [lost data](user-2-accepted-writes-are-refused-for-room.md).

"Try refusing a mapping the pages of a hole at a full quota" refused the read. On five real nodes `stores_into_a_mapping_stay_within_a_quota` then passed.
But a program that only loaded from a sparse file died of `SIGBUS`, in `a_sparse_file_at_a_full_quota_can_be_read_through_a_writable_mapping`. One user's runaway job would kill others' readers, so it was taken out.

In "Keep storable pages within the room that could save them", a mount counted the holes that it had mapped, and asked for the quota's room after each 24 MiB. If they might not fit, it shed the file's pages, which saved the stores, and asked again.
It refused a hole only if the quota was full, and the file had been stored into and had grown since it was opened. Both tests passed.
But `MAP_POPULATE` then spun for ever, and holes that had been loaded first still passed the quota: each file could be promised all that was free. So [that was taken out too](user-2-accepted-writes-are-refused-for-room.md#why-it-was-removed).

`stores_into_a_mapping_stay_within_a_quota` is expected to fail.

## A directory that is moved in

"Try weighing a directory before it is moved under a quota" had the shard add the tree up first, as `baton du` does. On a simulated cluster `a_directory_that_is_moved_in_does_not_leave_its_tree_over_the_quota` then passed.
But `renames_links_and_restores_across_the_edge_*` failed: the manual has promised since 0.3.0 that such a rename works unless the quota is full, and publishing relies on it. It was taken out.
The mover's kernel would also keep both directories locked for the whole walk, which was not timed.

**Fix.** We went back to that design, since a mover who is refused can act on it, whereas a tree that is over its quota fails everybody's jobs. The changelog has the step for publishers. From level 9 the shard uses the walk of `baton du`, and adds three rules:

- The weight is a lower bound, so no move is refused that fits. It leaves out files with several names, and stops after 3 s, which bounds the kernel's lock too.
- An exchange of two directories is not weighed, since what it frees would need an upper bound.
- The council holds the room until the move's [recount](desks-2-a-moved-directory-was-judged-by-its-old-quota.md#dating-the-recounts) has ended. Otherwise the next move would get the same room.

**Cost.** One walk for each directory that enters a quota, and two if it is refused. It has not been timed.

**Tests.** `a_directory_that_is_moved_in_does_not_leave_its_tree_over_the_quota`, and `recounts::directories_are_moved_in_only_while_they_fit_though_their_recounts_go_on`. Two tests that took a tree over its quota by a move now use an exchange.
