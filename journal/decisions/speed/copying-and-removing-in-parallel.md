# Copying and removing in parallel

**Problem.** Each create, `close` and unlink is a commit, and `cp -r` and `rm -r` wait for one after another. The target for `baton cp -r` and `baton rm -r` was ten times their speed.

| Option | |
|---|---|
| **Ordinary system calls on 64 threads** | Chosen. The kernel checks each call, so they have just the caller's rights. |
| A bulk call into the daemon | Not built. The daemon would have to check those rights itself. |

**Floor.** Linux locks a directory for each create and unlink. So a tree takes at least as long as its largest directory, at one commit for each name.

**Figures.** One run each, in ms. Python's library has 1,403 files in 95 directories, and the C headers 1,966 in 83.
The first four rows are of a dev build on a machine at load 70. The last is of a release build on eight nodes of [a quiet machine](../../measurements/what-0-3-0-gained.md), where `diff -r` on another mount found the copy right.

| | `cp` | `baton cp` | Times faster | `rm` | `baton rm` | Times faster |
|---|---|---|---|---|---|---|
| Python's library | 12,163 | 3,096 | 3.9 | 6,987 | 1,948 | 3.6 |
| the same at 2 ms round trips | 28,179 | 3,066 | 9.2 | 17,916 | 3,203 | 5.6 |
| C headers | 17,853 | 4,876 | 3.7 | 7,099 | 3,138 | 2.3 |
| the same at 2 ms round trips | 38,311 | 2,963 | 12.9 | 19,534 | 7,946 | 2.5 |
| Python's library, on the quiet machine | 4,562 | 986 | 4.6 | 2,010 | 453 | 4.4 |

**The target is missed** in all but one case. The loaded runs are noisy: `baton cp` was quicker with the delay than without.
