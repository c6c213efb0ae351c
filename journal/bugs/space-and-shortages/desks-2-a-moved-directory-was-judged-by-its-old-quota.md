# desks-2: a moved directory was judged by its old quota

**Found by** an outside tester of clients and connectors (a model).

**Seen.** For up to 0.6 s after 10,000 files had been moved out of a full quota, writes got `EDQUOT`, both in the empty quota and in the moved directory. After a move in, so did moves within the quota.

**Cause.** The rename returns before its recount ends. The council refused by the counts of that moment, and the shard asked for the project that the inode still had.

**Fix.** Each report lists the projects between which the shard's recounts move inodes, until one that was made after their end has been answered.
A report whose recounts could make room for a waiting change starts that change's poll again. So a refusal needs a whole round with none, and a recount that shards hand to each other cannot slip between two answers.
The shard then weighs a refused change again, and has it repeated if its projects have changed.

| Option | Why not |
|---|---|
| Wait while any shard is counting | Setting one quota on a large tree would hold up every other quota's refusals. |
| Let everything in during a recount | Moving a directory out would lift the quota for a while. |
| Answer the rename after its recount | Its kernel would keep both directories locked meanwhile. |

None was built.

**Cost.** A refused move asks every shard. A refusal takes 2 s while directories keep leaving its quota.

**Tests.** The simulator's `recounts::*`. Two failed before; the third shows that another tree's recount holds nothing up.

## shares-1: the wait had no end

An outside tester of these fixes (a model) moved 70 directories a second out of a quota. A write that did not fit then hung for 76 s, and gave `EIO`. Each move started its poll again.

A refusal now waits 2 s for recounts, and then goes by the counts. The test is `directories_that_keep_leaving_a_quota_do_not_hold_a_refusal_up_for_ever`.

## Dating the recounts

A recount that took longer still gave the false `EDQUOT`. To wait 15 s in place of 2 would only move that limit, and hold up every true refusal beside a stream of moves. It was not built.

**Fix.** Only moves from before the request matter. A recount's date is the last poll that its shard had answered at the move, and it passes to subdirectories, on other shards too (`Dates`, in `shard/src/leader/recounts.rs`).
A refusal waits for all that are older than its own first poll. A shard answers a poll only after its prepared transactions have ended, so a move that has returned is never dated too late.
Meanwhile the shard tells the mount that the change is advancing, for up to five minutes. All this needs level 9.

**Test.** `a_write_waits_for_the_whole_recount_of_a_directory_that_has_been_moved_out` slows the disks, so that the recount outlasts first the 2 s, and then a call's 15 s.

**What is left.** Dates are not logged. A new leader's subdirectories count as older than any request, but a large directory that it is in the middle of gets only the 2 s.
