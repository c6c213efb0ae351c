# RIGHTS-2: one user's deep directory stops every watcher (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Ten files were made 250 levels down in a closed home. With round trips of 8 ms, a watcher of another directory heard nothing more. With 1 ms it waited 1.2 s.

**Cause,** by reading. `hops_to` asks for each level in turn before it knows whether the reader wants the event. If that takes too long, the retry throws away what it had learnt (`shard/src/leader/{paths,feed}.rs`).

**Fix to try.** Keep answers through a retry, and have a shard answer with all the ancestors that it has.

**Test,** which is expected to fail: `feed::outsiders::a_deep_closed_directory_does_not_stop_another_directorys_watcher`, in the simulator.
