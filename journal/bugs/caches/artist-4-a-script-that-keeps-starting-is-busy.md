# artist-4: a script that the farm keeps starting cannot be copied over (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** With 130 starts a second, 36 of 180 copies and 136 of 4,430 starts gave `ETXTBSY`. In a local directory it was 3 of 180 and 4 of 4,747.

**Cause,** by reading. An `execve` counts as a running program from before its round trip to the leader until the kernel's release (`fuse/src/ops/compat/programs.rs`).

**Fix to try.** Do not count a file that begins with `#!` for other nodes, or have a writer wait for a start that is under way.

**Test,** which is expected to fail: `scripts::a_script_that_other_nodes_keep_starting_can_nearly_always_be_copied_over`, in the suite `calls`.
