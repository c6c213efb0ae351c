# brim-4: a program ran beside a writer whose node had been away

**Found by** an outside tester of the fix for [M11](m11-running-programs-and-leases.md) (a model).

**How it showed.** 15 s after a cut of 4 s, a program could still be run while the node that had been cut off had it open for writing.

**Cause.** The leader remembers that a program has no writer (`shard/src/leader/programs.rs`), and had learnt that while the writer's mount was revoked.
The tester also saw it with no `execve` during the cut. One just after the cut would do the same, if it came before the mount had named its open files again. That was not traced.

**Fix.** The leader forgets it whenever a mount names the file as open.

**A wrong guess** was to remember only rounds in which every mount answered. A mount that has been revoked already is not asked at all.

**Test.** `small_print`: `a_program_is_busy_again_once_its_writers_node_is_back_in_touch` failed before.
