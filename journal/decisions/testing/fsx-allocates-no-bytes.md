# fsx asks to allocate no bytes

**Problem.** `fsx_passes_a_million_operations_with_mmap` failed with its fresh seed, 1784899675, at operation 19,199 of 20,000. fsx 0.3.1 had drawn a length of 0 for `posix_fallocate`, and took the `EINVAL` for a file system without that call.
POSIX requires that error, and Linux gives it before any file system is asked. The same seed fails at the same operation on a tmpfs. About one fresh seed in 160 does this: 400 such calls, each with 65,537 lengths.

| Option | Verdict |
|---|---|
| fsx 0.3.2 | Its code is the same there. |
| A least size of 1 in `fsx.toml` | It would change what every seed does, so the one that failed would never be run to its end. |
| Accept that message | It would also excuse a real `EINVAL`, and skip the rest of the run. |
| **Build fsx with a length of at least 1 for that call** (`scripts/set-up`) | Chosen. It draws the same numbers, so only the invalid call differs. |
