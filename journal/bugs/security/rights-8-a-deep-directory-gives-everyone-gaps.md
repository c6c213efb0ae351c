# RIGHTS-8: a deep directory gives every watcher false gaps (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each change over 256 levels down in a closed home gave the watcher of an idle directory a `gap`, with its time.

**Cause,** by reading. `sight_event` gives `Unplaced` before it asks whether the reader wants the event (`shard/src/leader/paths.rs`).

**Fix to try.** Walk on and keep only the top levels. Give no gap to a user who may not search a level that was found.

**Test,** which is expected to fail: `feed::outsiders::a_deep_closed_directory_gives_another_directorys_watcher_no_gap`, in the simulator.
