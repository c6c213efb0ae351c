# W4: a node that keeps restarting never gave up its first life's locks

**How it showed.** With one node restarted every second, a lock and a read on other nodes waited 48 s, until the restarts ended.

**Cause.** A shard's record of a node's fence kept only the number of its latest expiry. An expiry takes up to 2 s to settle. By then
there was a later one, so `sessions::settle` found nothing to release.

**Fix.** The record also keeps the earliest expiry that is not released. When that settles, the sessions up to it are released, and the
latest takes its place. So any session is released within two settlings of its fence, and never before its own.

**Test.** `a_session_is_released_although_its_node_has_expired_again`, in `baton-shard`.

**Cost.** The record has changed, which is one reason for disk format 3.

**A second cause: its shards kept going back to it.** Beside such a node, the [outside check](../../../docs/checker.md) still saw calls wait for 4 to 24 s. A node that is back within 2 s
never counts as silent, so it stayed the preferred leader of its shards, and was handed them in each life. Each death then stalled them until its mount's window had ended.
In the simulator, with a restart every second, a rename of a file that the node never touched was stalled for 30 s of 40, and one write under a lock waited 33 s, until the restarts ended.

**Its fix.** A node takes no shard for the sake of balance until it has run for 10 s (`shard/src/fitness.rs`). The same rename now stalls once, for 2.1 s.
A file that each life locks again still costs a window for each death: up to 6.2 s for an open, lock, write and close together.

**Its test.** `half_alive::a_node_that_restarts_every_second_stalls_its_shard_once_and_starves_nobody`, in the simulator.

**Its cost.** After a restart or a reload, a node's shards return 10 s later. A new field in a message, under wire version 4.
