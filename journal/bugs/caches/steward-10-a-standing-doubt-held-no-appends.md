# steward-10: an append gave `ESTALE` after a pause that followed a reload

**Found by** an outside tester of operations (a model). 0.3.0 has it too.

**How it showed.** Under a mixed load, a node was paused 1.5 s after its reload. An append there gave `ESTALE` in 15 of 44 pauses, and in none of 48 with no reload.

**Cause.** The supervisor holds appends just before the earliest time at which a size may be old. That time stands until every doubted file has been refreshed. While one refresh was slow, the other files were let go,
and were next held only when the window had ended. That is too late to prove that an append began earlier. We found this by reading, and have not shown that it is the tester's only cause.

**Fix.** It also holds them just before each window ends (`fuse/src/supervisor.rs`). The tester's case then failed in none of 13 pauses, against 1 of 13 beside it, which proves little.

**Test.** `mappings`: `gate::appends_wait_through_a_lapse_that_begins_before_the_last_is_caught_up_with`. It failed in 1 run of 4 without the fix, and in none of 5 with it. It needs a refresh to be stuck, which it seldom brings about. In a failing run of an earlier form, one holder was left and the gate was shut as the second lapse began. Our first tests passed without the fix: slowing the threads that knock kept no doubt standing.

## What is left

A doubt that arises while another stands can fall due before the window ends, and its file is then held too late. The test can meet that by chance, so it is among the expected failures, under X12.
