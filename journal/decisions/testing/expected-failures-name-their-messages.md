# Expected failures name their messages

**The problem.** Any panic of a test in `expected-failures.txt` counted as its bug. A test whose cluster did not start, or which met a new bug on its way to the old one, looked the same as one that showed the old bug.

**The choice.** Each line ends with phrases, and the test's first panic must have one of them. Any other panic fails the run, as `failed-otherwise`.

| Question | Options | Chosen, and why |
|---|---|---|
| Which panics count | All, any, or the first | The first. One failed thread sets off others: a scope's "a scoped thread panicked", a `join().unwrap()`, or a sibling whose cluster is going down. Any would let a failed set-up pass through its effects |
| What is searched | The message; or the line of code too | Both. Many messages are only "left: 2 right: 5", or an `unwrap`'s error, and those values differ between kernels and races. The line says which assertion it was, and unlike its number it survives edits above it |
| The pattern | A regular expression; or literal phrases | Phrases. They are mostly Rust code, which would need escapes throughout, and the sandbox gains no dependency |
| An unexpected pass | Fail the run; or report it | Report it. Of the 80 tests, 7 passed in the runs below |

**Where the phrases come from.** The 53 tests that count on every kernel were run once on Linux 7.3, and the 27 others once on 6.1 under QEMU. Each test was also read, for other assertions that show the same bug.
The phrases of the seven that passed come from reading alone: M2 and artists-3 on 7.3, and L1, K17, F7, M6 and the second of user-5 on 6.1.
No run was on 6.18. In its place, the tests on real mounts that count there were run once on 6.12, and every failure had one of its phrases.

**A weakness.** A script's failure has the whole script in its message, so a phrase must come from its output. Two scripts fail in silence, and their phrases are what the step before has printed: Quotas and keeper-2.
