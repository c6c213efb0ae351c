# N8: `..` led to a directory that never was the parent

**How it showed.** With no fault, one node renamed its open directory `wip/a` to `final/a` while another exchanged `wip/a` with the file `wip/b`. In one round of five,
`unlink ../x` in that directory then removed `final/x`, although the directory was still in `wip`. Found by a tester of the fixes to names.

**Cause.** The kernel moves what it has looked up, which was the directory. The shard moved the file. We doubted where the kernel had the old parent's directories only if
the *shard* had moved one, so this one never counted as [astray](../caches/k8-dot-dot-is-the-old-parent.md).

**Fix.** We also doubt that if the *kernel* may have had a directory under the name: one resides there, or the renaming thread was given one (`Caches::may_have_directory`).
The next walk in that directory then has it moved back.

Rejected: doubting after every rename between directories. Each rename of a plain file would have its displaced neighbours moved again, which needs the kernel's lock for all renames.

**Cost.** Just that, but only for renames by callers outside the daemon's pid namespace, whose lookups cannot be told apart.

**Test.** `places::dot_dot_is_right_after_a_rename_that_races_an_exchange_with_a_file` in the `coherence` suite. It is a race, which the old code lost in its fourth round.
