# P7a: set-user-id and capabilities survived a write from another node

**How it showed.** Root made a file set-user-id, or gave it a capability, while a user had it open on another node. The user's next write
kept both. The mount is `nosuid`, so it mattered in copies.

**Cause.** The writer's daemon decided what to clear from attributes that could be old, and looked for capabilities only once for each descriptor.

**Fix.** Each write, append and `fallocate` says what it strips, and the shard strips that in the same log entry. A truncation strips
capabilities there too. Giving privileges first commits whatever any node has buffered, so an earlier write never takes away later ones.

**Test.** `guards`: `owners::a_write_takes_away_privileges_that_another_node_gave_and_no_later_ones`.

**Cost.** A byte in each such change (disk format 3), and one more look-up in the shard for a file that has extended attributes. Setting a
set-id bit or a capability waits for another node's write token, as a truncation does.
