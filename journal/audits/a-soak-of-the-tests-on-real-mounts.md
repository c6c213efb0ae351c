# A soak of the tests on real mounts

CI had failed three times on rare failures of such tests. So those of `baton`, `baton-bench`, `baton-check`, `baton-os` and `baton-testkit` ran in loops for about 75 minutes, without the fault trials.
About twelve ran at once on eight cores, on Linux 7.3, with the machine's load between 160 and 400. Each pass had a new seed, and an expected failure had to show one of its phrases.

| Tests | Disk | Runs | Failed as expected | Passed unexpectedly | Failed |
|---|---|---|---|---|---|
| The 234 that are new or changed since 0.3.1, or in a module that is | the machine's | 900 | 28 | 4 | 0 |
| The other 977 | the machine's | 1,030 | 33 | 2 | 1 |
| Growth to forty nodes, and a dead trio | the machine's | 6 | 0 | 0 | 0 |
| Those that draw seeds, but for fsx and the checker's | the machine's | 95 | 0 | 0 | 0 |
| All of `calls`, `coherence`, `mappings` and the new tests, and part of the rest | one that stalls | 1,105 | 40 | 2 | 1 |
| The new tests, and some of the old, at "Name the swamped leader in the changelog" or later | the machine's | 1,043 | 42 | 1 | 0 |

All but the last row ran at "Describe 0.4.0 in the manual and the changelog". fsx ran outside its test: 20 new seeds of 20,000 operations each passed. Nothing ran on Linux 6.18.
No expected failure failed in another way, and that includes 14 runs of K4's two in `pins`. Most tests ran only two to six times, so a failure of one run in a hundred could remain in any of them.

**The disk that stalls** was ext4 on a loop device, whose image was on a second file system. `fsfreeze` held that one for 0.1 to 0.9 s, every 1 to 5 s. Programs could still write to the page cache meanwhile, and only their syncs waited.

## A store after a truncation to nothing

`mappings`' `a_store_after_another_nodes_unsynced_truncation_is_saved_whole` died with no message, just after a commit had waited 789 ms.
One node truncated a file to 0 and then to 8 bytes, with no `fsync`, and another then stored into its mapping. A mapping is promised the new size only after `fsync` or `close`.
If the first size has been passed on in the background and the second has not, the store is beyond the end, and raises `SIGBUS`. So the test passed by winning a race.

A script made the same calls, with a pause between the truncations.

| First size | Pause | Runs | `SIGBUS` |
|---|---|---|---|
| 0 | none | 300 | 0 |
| 0 | 30 ms | 300 | 55 |
| 0 | 800 ms | 3 | 3 |
| 0 | 800 ms, and `fsync` before the store | 3 | 0 |
| 1 | 0 to 60 ms | 600 | 0, and the word was whole each time |
| 1 | 0 to 800 ms | 84 | the same |

The test now truncates to 1 byte, so the page is within the file at either size. The truncation still zeroes three bytes that the store leaves as the old page had them, so a mixed word fails the same assertion.
That is from reading: the fix that it guards was not taken out. It passed 20 runs on each disk.

| Option | Why not |
|---|---|
| `fsync` before the store | The page would be fresh, and the test is of an old one |
| Store through the kernel, and repeat on `EFAULT` | It would pass a fault that should not have come |

## The machine ran out of fanotify groups

`restart`'s `a_successor_purges_a_mount_that_was_not_to_survive_*` waited in vain for a node to deposit its gate. The node's log says that it had none: other clusters on the machine had all 128 groups.
By the counts in `.config/nextest.toml`, a whole run by itself needs about 100 at most. Nothing was changed.
