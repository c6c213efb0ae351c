# CROWD-5: moves of directories, and links to one file, fight for a claim by polling (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Moves of 10, 20 and 40 new directories to another parent took 42, 112 and 563 proposals, and the last 3 s.

**Cause,** by reading. All such moves take one lock. A loser aborts, sleeps and tries again, and nothing makes that fair (`shard/src/leader/coordinator.rs`).

**Fix to try.** Queue for the move lock, and for each claimed inode.

**Test.** None yet.
