# N11: a rename gave `EINVAL` or `ENOTEMPTY` because of a former ancestor

**How it showed.** A node had `A/B/C` open, and another moved `B` out of `A`. Moving `A` into the open directory then gave `EINVAL`, and moving something from there over the empty `A`
gave `ENOTEMPTY`, every time. Found by a tester of the fixes to names.

**Cause.** The kernel looks for such loops in its own tree, and refuses without asking. We had it [follow a move](../caches/k8-dot-dot-is-the-old-parent.md) only for the directories that a walk passes through,
and this walk began below `B`.

**Fix.** A rename's walk also waits until the kernel has followed the moves of the directories above it (`Filesystem::follow_ancestors`).

**Cost.** Each check of a directory looks for tokens that vouch for its ancestors' places. If one is missing, or there are over 32 ancestors, it reads the caller's stack. A rename then asks
about those ancestors, and may wait up to 5 s at each step for their shards or for the move.
So a rename through an open directory on a healthy shard waits for a failover if an ancestor is on the failed one. In one run, 5 of 16 jobs waited 1.9 s after a leader was killed. None did before this fix.

**A first version stalled.** With nine threads on three nodes renaming nested directories, a rename waited out those 5 s in about one run of 18 s in six. Nothing keeps an ancestor in the kernel once its child has been
moved away, and it could be forgotten while we waited for its move. A forgotten id maps to no inode, so we asked about one that no shard has. Now the inode is noted before the wait, and each attempt starts afresh.
There was no stall in 30 such runs after that. We found this cause by reading, and the race is too rare for a test of its own.

**A second version stalled too.** If another mount covered the ancestor's new parent, the kernel could not be made to follow, and every rename below it took 20 s: 5 s at each of four steps.
Found by a tester of this fix, who also measured the wait for a failover. Now a step gives up on a move that has failed three times for the same path. Each such rename still pays for those attempts.

**Left.** After those attempts or those 5 s the rename goes on, since few renames depend on the answer, and one that does is refused as before. So it is for a chrooted caller, and for one whose stack the daemon cannot see:
every walk of theirs would have to ask about every ancestor.

**Tests.** `places::a_rename_is_not_refused_for_a_former_ancestor_of_an_open_directory` in the `coherence` suite. In `calls/renames.rs`,
`a_rename_does_not_wait_for_an_ancestors_move_that_cannot_be_followed` shows the second stall. The tests before and after it show what is left, and are expected to fail.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
A move into a covered directory [is now followed](../caches/k8-dot-dot-is-the-old-parent.md#a-new-parent-that-another-mount-covers), so those tests pass. `a_rename_is_not_refused_for_a_former_ancestor_while_*` shows the 5 s running out, and failed until the next fix.

**After the 5 s,** a rename's lookup of a former ancestor now gets a spare id. The kernel then sees no loop, and the shard decides. The ancestor's own id has no name until the held move has been followed, so `getcwd` fails below it meanwhile.
To wait on would hang the rename for as long as a stranger keeps a lock.

**A chrooted caller** was still refused once the ancestor's move had been given up, because another program had opened the new name while a lock held the move. The old id is not moved for such a caller, whose `..` might then pass its root.
That refusal was taken for success. Now its rename gets the spare id too, for as long as the kernel keeps the old one. `a_chrooted_rename_is_not_refused_*` gave `EINVAL` before.
