# names-2: `getcwd` gave the path of a directory that another node had removed

**Found by** an outside tester of names (a model).

**How it showed.** After `rmdir d; mkdir d` on one node, `getcwd` in the old `d` on another went on giving that path.

**Cause.** A recall only expires a name, and `getcwd` checks no lifetime. Moves were pushed, and removals were not. The survey saw the removal, and did nothing about the name.

**Fix.** An `rmdir`, and a rename that replaces a directory, push its place as a move does. A mount that has the directory looks its name up, and the kernel drops it (`ops/removals.rs`). The survey does the same.

Two nodes that remove directories in one parent each have its lock while they wait for the other. So the name is dropped [without that lock](owed-2-crossed-rmdirs-take-two-seconds.md). For any other lock the remover waits 0.2 s, or a move's 2 s if `/proc` shows a program in that directory.

| Option | Outcome |
|---|---|
| Drop the name by a notification | It needs no walk, but could hit a new directory of that name. It is used only below a parent that has gone too. |
| Look at `/proc` first, and do nothing if nobody works there | That is a look at every thread for each directory of an `rm -r`, and misses a `chdir` that is under way. Not built. |

**What went wrong.** At first such an `rmdir` took 0.41 s. The other mount asked the directory's own shard, which waits that long for the remover to catch up by itself. Now it also asks for the name, which recalls the remover's tokens.
`places::most_removals_of_directories_that_another_mount_has_cached_are_quick` guards that.

**Cost.** Each `rmdir` takes another round trip, and a push to each mount that may have met the directory. That is every mount if it is older than its shard's leader. Walks through the parent on the remover's node wait meanwhile.
Medians of 24 calls in ms, in two runs of each development build, with five nodes on four cores of an overloaded machine:

| The directories are | Before | After |
|---|---|---|
| known to no other mount | 2.7, 4.3 | 3.3, 7.5 |
| cached on four others | 3.8, 5.6 | 21, 22 |
| the same, and three nodes remove them from one parent | 9.1, 12 | 62, 83 |

**Tests.** `coherence`: `places::a_working_directory_loses_its_path_when_another_mount_removes_or_replaces_it` and `places::a_mount_that_has_missed_the_removal_of_a_working_directory_catches_up`. Both failed before.

## What is left

As for a move, the path stays while its node is out of touch, or a call there keeps a lock on the way for over 2 s.
