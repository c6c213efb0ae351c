# names-5: a rename into a removed directory gives `ESTALE` every time (open)

**Found by** an outside tester of names (a model).

**How it showed.** Five calls of five gave `ESTALE`, with no race. It should be `ENOENT`.

**To repeat it.** On node 0, open the directory `done`, and work in `work`. Remove `done` on node 1. After 3 s, rename `work` into `done` with `renameat`. If node 0 removed it, that gives `ENOENT`.

**Cause.** `keep_workplaces` (`fuse/src/ops/workplaces.rs`) turns every `ENOENT` into `ESTALE`, also on the last try, and when the source has not moved.

**Not fixed yet.** The fix to try: fail the lookup of the target in a removed directory with an error, so that no `RENAME` is sent.

**Test.** `calls`: `renames::moving_a_working_directory_into_one_that_another_node_has_removed_gives_enoent`, which is expected to fail.
