# N7: we believed that the kernel had moved a directory which it had not

**How it showed.** With no fault, three nodes kept exchanging two directories that they had open. Now and then `rename` gave `ESTALE`. It was found while looking for the cause of [N6](n6-a-renames-second-try-gave-estale.md).

**Cause.** After a rename the kernel moves the inode that it looked up, which may not be the one that the shard moved. We let the moved directory keep its id if it was the only one with a home at the old name.
But the kernel may have held an id that has no home: a stand-in, or the old id of a directory that has since been found elsewhere. The true id then stayed under its old parent, while we gave it for the new name.
The kernel must move it for that, which it cannot do in the middle of a rename, so both tries failed. By the same reasoning `..` was wrong in that directory until then.

**Fix.** We note which id each thread was given for its last two names. A directory keeps its id only if the renaming thread was given no other (`Nodes::arrive`).

**Cost.** The handover's format has changed, so a reload from an earlier release is refused. The new wire version does that already.

**Tests.** `our_own_rename_keeps_no_id_that_resides_nowhere` in `cache/nodes.rs`, and `retries::exchanges_of_open_directories_on_every_mount_give_no_stale_handle` in the `coherence` suite.
That one is a race: without the fix, two of its threads failed in a run with `BATON_RACE_SECONDS=60`.
