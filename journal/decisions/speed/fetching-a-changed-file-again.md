# Fetching a changed file again

**Problem.** A publisher rewrites the textures that tasks use most. The next task on each node then [paid in turn](../../measurements/a-task-phase-by-phase.md) for the file's token, its name, a lifetime and each tile.

**Choice** (`fuse/src/ops/refetch.rs`). If a recalled file of up to 4 MiB has been opened three times since its last recall, and within a minute, the mount asks for its token again. It waits 220 to 320 ms first, since [a leader grants none](../design/when-not-to-grant.md) until a writer has paused.
It then gives the kernel the attributes and the name, and suggests the chunks to prefetch. All those steps are the usual ones, so no answer rests on this.

Programs must earn each such fetch with three more opens. So a file that nobody reads any more costs one fetch, and its writer one more recall.

**Gain.** It was not timed by itself. In one run each on a busy machine, a task's slow stats took 2.5 ms before and 1.7 after, which is within the noise.
A test shows that the next `stat` makes no request, and that the pages are there.
[Together with the other changes](../../measurements/a-task-phase-by-phase.md#what-the-changes-gained), the publisher's slowest round rose in two pairs of three, and this is the likeliest cause.

**Not built.** A file that is replaced by a rename is a new inode, in a directory whose names are then at risk. `shot`'s scenes are such, and cost 1.4 ms a task.
