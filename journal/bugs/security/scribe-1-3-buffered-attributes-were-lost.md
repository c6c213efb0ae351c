# scribe-1, scribe-3: a buffered `chown` was lost, or missing from a snapshot

**Found by** an outside tester (a model), before the shortcut had been released.

**How it showed.** Root made the calls of `tar x`, and its node lost its lease or crashed between the `fchown` and the `fchmod`. Both succeeded, and left a set-user-id file of root's.
And with no fault, a snapshot that was taken between the `fchown` and the `close` had the owner 0:0 and the time of creation.

**Cause.** A new file's times and owner [waited in its buffer](../../decisions/speed/attributes-with-the-closing-commit.md). Once that was dropped, the `chmod` went to the shard alone. A snapshot's cut recalls no token.

| Option | Outcome |
|---|---|
| Fail the next `chmod` of such a file | After a crash nothing remembers the loss, and a `chmod` by path or from another node has no descriptor to ask. |
| Buffer only the times | It saves one commit of four, and the times are lost in the same two ways. `make` and `rsync` act on them. |
| Recall those tokens before a cut | It mends only the snapshot, which would then wait for a dead copier. |
| **Undo the shortcut** | Chosen. Each change of attributes is committed before it returns, as in 0.3.1. Its three fields of level 9 have gone too, and so has the wait of `stat` for a dead copier. |

**Cost.** A copied file takes four commits again, not two. On the quiet machine that was 5.7 ms a file for `tar x`, against 3.6.

**Tests.** In the simulator's `copied_attrs`: `a_chmod_after_a_lost_lease_finds_the_group_and_time_that_were_set`, `they_outlive_their_node_and_nobody_waits_for_it` and `a_snapshot_has_them`.
`calls`: `copies::the_owner_and_time_of_a_file_that_is_still_open_outlive_the_node`. The job `Copies` now counts a change of group as saved when it returns, not at the `close`.
