# N9: a live directory listed as empty for whoever had it open

**How it showed.** With no fault, a node had `P` and `P/X` open when another renamed `P`. Its `rmdir` of `X` through `P` then raced an exchange of `X` with an empty directory.
The shard removed the empty one, and the kernel marked `X` as dead: it listed nothing, and creates in it gave `ENOENT`. Found by a tester of the fixes to names.

**Cause.** The shard is told which directory the kernel will take for dead (`cache/victims.rs`). We left that out below a parent whose id is a spare, believing that each lookup there gives
a new id, which nobody would miss. But a directory that was looked up before its parent's id became a spare keeps its own.

**Fix.** The guard depends on the id that the lookup really gave, and no longer on what the parent is when the call arrives.

**Cost.** Such a call that loses the race is made a second time, like any other.

**Test.** `names::a_directory_that_escapes_an_rmdir_stays_usable_though_its_parent_was_renamed` in the `coherence` suite.
