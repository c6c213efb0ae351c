# CROWD-5: moves of directories, and links to one file, fight for a claim by polling

**Found by** a tester (a model), on 0.4.0.

**Seen.** Moves of 10, 20 and 40 new directories to another parent took 42, 112 and 563 proposals, and the last 3 s.

**Cause.** All such moves take one lock, and all links to a file one claim. A loser was told `Busy` after 50 ms, aborted, slept and tried again.

**Fix.** A transaction with one participant has no claim while it waits, so it cannot be part of a deadlock. It now says so, and waits in a line for that inode or for the lock, for up to 2 s (`shard/src/leader/participant.rs`).
A shard's own moves ask for the lock one at a time, and those that are waiting with the same two parents share it (`coordinator.rs`).
That is safe because each is refused if it would move an ancestor of either parent, so none changes what the rest are judged by. [The decision](../../decisions/speed/news-of-names.md) has the numbers.

**What is left.** Moves between different pairs of parents still go one at a time in the whole cluster. Transactions with several participants still abort when they meet a claim.

**Tests.** The simulator's `name_crowds::each_moves_*`, `moves_that_share_a_lock_make_no_loop` and `each_links_*`.
