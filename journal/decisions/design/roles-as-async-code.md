# Roles are single-threaded async code over one small interface

**Problem.** The shipped code must run unchanged in a seeded simulator, and that cannot be added later. The design
suggests pure state machines that take an event and return effects.

**Options.**

1. *Pure state machines everywhere*, as in quinn. Exact and fast, but most of our logic is a sequence with waits in it:
   recall, then propose, then answer; store three copies, then commit; prepare, then decide. Each would become an enum
   of states and a table of timers, and one write could not be read from top to bottom.
2. *tokio with turmoil or madsim.* Neither can pause one process or make one clock drift, which is what leases need.
3. *Plain `async` code on a trait of our own* (`baton_host::Platform`: clock, timers, spawn, packets, disk, randomness).
   A real machine implements it with a tokio thread for each role, and the simulator with one seeded scheduler.

**Choice.** 3, with pure data structures wherever a rule can be stated without time (the shard's apply, the token table,
the lease table, the client's cache). This was decided by argument, not by measurement.

Each of the four roles has its own thread and its own connections, and shares nothing with the others but the disk. So
there are no locks, a cache hit in the mount needs no hand-off between threads, and encrypting a 4 MiB chunk in the store
cannot delay a commit or a lease. The price is that a role cannot use more than one core.

**What it takes to keep a seed replayable.** No randomly keyed hash maps, no `tokio::select!`, and no `tokio::sync::watch`,
which picks a wake-up list at random. `baton-host` has the few replacements that we need.

**Encoding.** The design suggested protobuf for its numbered fields. We use serde with postcard: the messages are mostly
enums with data, which prost turns into nested `Option`s that every handler must unwrap. The cost is real: a field cannot
be added without raising `WIRE_VERSION`, so a rolling upgrade across a wire change needs both versions to be kept.
