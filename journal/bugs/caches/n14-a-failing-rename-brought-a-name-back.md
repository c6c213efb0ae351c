# N14: a rename that was bound to fail brought a removed directory's name back

## The problem

One fault trial in a full run found names that were not linearizable, in one call of 49,015. Its fault had ended 12 s before, and played no part.

| Seconds | Node | Call | Answer |
|---|---|---|---|
| 86.419 to 86.737 | 4 | `rmdir 1/d` | done |
| 86.499 to 86.896 | 3 | `rename 1/d 0/d` | `ENOENT` |
| 86.835 to 86.875 | 3 | look up `1/d` | the removed directory |

The lookup began 98 ms after the removal had returned.

## The cause

To keep `getcwd` working ([K8](k8-replies-that-took-a-path.md)), a mount may confirm a moving directory's old name whatever the shard says. That is right if the name was true at some moment of the call.
From the notice of a move on, each walk through the parent is checked. For the walks that are past the parent already, the mount asks the cluster once, and only then vouches for the name.

A mount's notice of its *own* rename skipped that question. It took the rename's lookup as proof, but that can be any time old: the kernel then waits for the directories' locks, and the daemon for its turn.
So a `stat` that had passed the parent, and whose shard said "no such name", was given the old directory. It came with "Keep the path of a directory that its own mount renames (K8)", and was in no release.

## The rule

Only the cluster's word, given after the notice, vouches for a name. Three places broke that. The last two were found by reading, and have no test.

| Place | Was | Now |
|---|---|---|
| The mount's own notice | vouched at once | asks, as for another mount's notice |
| After the rename | vouched for the directory that the kernel had found, though a last try may have moved another, and even if walks had gone unchecked | only for the one that the shard has moved, and only if they were checked |
| A walk while the kernel lacks the directory's id | went unchecked, and a late reply could bring the id back | waives the notice |

## Options

- **Never confirm an old name for the mount's own rename.** Right, but walks that race it would give `EINTR` or cost a working directory its path again.
- **Vouch only after the shard's answer to the rename.** A lookup's "no such name" can overtake that answer, with the same result.
- **Ask.** Chosen. The rename's own lookup has usually brought a token, so it costs nothing. Without one it costs a round trip, and only for directories.

## How it was shown

Lifetimes, lasting absences, prefetch and snapshots were the first suspects, since they were new. The history pointed elsewhere: the name was a directory's, and the same node had a rename of it under way.

The test is `former_names::a_rename_that_is_bound_to_fail_does_not_bring_a_removed_directory_back`. It holds the rename behind its target's lock, removes the source on another mount, and slows the network so that lookups span the notice.
It failed 4 runs of 4 before, and passed 10 of 10 after. Its first form passed on the old code: the name had a lifetime, whose recall barred all walks until the rename was over.

The usual mix of the checker seldom meets this. A throwaway build made it dense: only the programs of `record/names.rs`, only directories, and on each node two threads that change names with rests of
at most 5 ms, and three that look up a random name. In runs of `baton check run calm --seconds 30` on two cores, of about 30,000 calls each:

| Build | Runs with a wrong answer |
|---|---|
| Before | 6 of 10 |
| After | 0 of 18 |

The checker can blame a later, innocent lookup: `mkdir` gives no inode number, so the search takes the old answer for the new directory's.
