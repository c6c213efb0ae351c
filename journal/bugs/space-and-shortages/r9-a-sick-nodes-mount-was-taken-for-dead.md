# R9: the mount of a node with a full or hung disk was taken for dead

**How it showed.** While a disk was full, its node's read tokens were revoked about 15 times a second, each time with a commit in the council.
And just after a program there had closed a locked file, `flock` with `LOCK_NB` on another node could give `EAGAIN`.

**Cause.** Since [R2](r2-a-hung-disk-counts-as-sound.md), a node whose disk is of no use counts as silent, although its mount works. A shard revoked a silent node's tokens
at each recall without waiting for the answer, and a mount did not ask a silent node to finish its unlocks.

**Fix.** A recall gives such a node 100 ms to answer. A lock's holder is asked unless its session has expired.

**Tests.** In the simulator: `half_alive::a_mount_that_answers_recalls_is_not_revoked_for_its_nodes_disk` and `half_alive::a_lock_is_free_once_it_has_been_closed_on_such_a_node`.

**Cost.** Each shard's first recall from a dead node takes 100 ms longer. Until its lease ends, a refusal on account of its lock can take 0.3 s.
