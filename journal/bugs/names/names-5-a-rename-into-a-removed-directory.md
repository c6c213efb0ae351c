# names-5: a rename into a removed directory gives `ESTALE` every time

**Found by** an outside tester of names (a model).

**How it showed.** Five calls of five gave `ESTALE`, with no race. It should be `ENOENT`.

**To repeat it.** On node 0, open the directory `done`, and work in `work`. Remove `done` on node 1. After 3 s, rename `work` into `done` with `renameat`. If node 0 removed it, that gives `ENOENT`.

**Cause.** `keep_workplaces` (`fuse/src/ops/workplaces.rs`) turns every `ENOENT` into `ESTALE`, also on the last try, and when the source has not moved.

**Fix.** The second try gets `ENOENT` from the `GETATTR` by which it checks its rights in the removed directory. The kernel drops no name for that. It costs a look at the caller's stack, in that case alone.
To fail the target's lookup would not do: the kernel takes `ENOENT` there for a free name, and goes on.

**Test.** `calls`: `renames::moving_a_working_directory_into_one_that_another_node_has_removed_gives_enoent`, which failed before.
