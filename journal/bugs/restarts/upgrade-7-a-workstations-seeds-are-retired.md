# upgrade-7: a workstation never mounts again once its seeds are retired

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** It worked until its next start; a reload is fine. Then it waited, and its log ended with `starting`. `drain` gave no warning, and `status` exited with 0. It showed in 2 runs of 2.

**To repeat it.** Start five storage nodes and a workstation. Add five more, and drain and stop the first five. Stop the workstation with `SIGTERM`, and start it 12 s later. If one of the first five is kept, it mounts.

**Cause.** `baton/src/enrol/desk.rs` picks the seeds once: at most the ten lowest-numbered storage nodes. A workstation stores no later map (`rpc/src/council.rs`).

**Fix.** A workstation notes the council's seats in `seeds`, in its data directory, whenever they change, and asks those first at its next start (`rpc/src/seeds.rs`).
They are only hints, since each node must show its certificate. A mount that has had no map for 15 s logs whom it has asked, and what to do.

**What is left.** A workstation that was off while every node that it knew was retired cannot know where to ask. Its log says so.

**Test.** `members`: `a_workstation_mounts_again_after_all_the_nodes_of_its_first_day_have_been_retired`.
