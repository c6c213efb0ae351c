# CROWD-2: when every node renames its own directory, the work is cubic (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each mount had listed the parent. One leader sent 594, 3,876 and 57,720 pushes for 10, 20 and 40 mounts. With a sixteenth of a core for each shard thread, 32 of 50 renames gave `EIO`.

**Cause,** by reading. A mover claims its turn by a notice to every mount. Whenever a turn ends, every waiter claims, sees an earlier claim and withdraws (`fuse/src/ops/rename/turns.rs`).

**Fix to try.** Queue the claims at the root's leader, and push only the first. Better, let a move need no turn if nobody works in the directory.

**Test,** which is expected to fail: `crowds::each_renames_its_directory_which_all_have_seen`, in the suite `calls`.
