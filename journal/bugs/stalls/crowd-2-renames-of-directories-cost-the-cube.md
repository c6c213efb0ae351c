# CROWD-2: when every node renames its own directory, the work is cubic

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each mount had listed the parent. One leader sent 594, 3,876 and 57,720 pushes for 10, 20 and 40 mounts. With a sixteenth of a core for each shard thread, 32 of 50 renames gave `EIO`.

**Cause.** Each mover's kernel had the others' directories, so it had to follow their moves, which needs the lock that its own rename holds. So it was sent back, and claimed the turn by a notice to every mount.
Whenever a turn ended, every waiter claimed, saw an earlier claim and withdrew (`fuse/src/ops/rename/turns.rs`).

**Fix.** [The decision](../../decisions/speed/news-of-names.md) has the numbers and the costs.

- A mount that is given notice has its kernel forget the directory, if nothing uses it. It then has no move to follow, and its own rename needs no turn.
- Movers that do need one queue at the root's leader, and only the first claims (`shard/src/leader/movers.rs`).
- Pushes go to each mount in batches (`shard/src/leader/outboxes.rs`).

**What is left.** If every node uses the others' directories, each must follow every move, and the moves go one at a time. That is a square.

**Tests.** `crowds::each_renames_its_directory_*` in the suite `calls`, of which the first was expected to fail. The simulator's `name_crowds::each_announces_*`, and those in `movers.rs`.
