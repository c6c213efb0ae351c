# N12: a rename's second try gave `ESTALE` when its path led to another directory

**How it showed.** With no fault, four nodes kept renaming directories over `a/d` while a fifth exchanged `a` and `b`. A quarter of those renames gave `ESTALE`.
Found by a tester of the fix for [N6](n6-a-renames-second-try-gave-estale.md).

**Cause.** A second try's names were known by their parents' ids (`cache/retries.rs`). The second walk reached another parent, or the same under a fresh id. So its lookups were not recognised,
it was given no spare id to kill, and the shard refused it again.

**Fix.** When that thread looks up a name of the same spelling in another directory, and its stack shows that a rename or an `rmdir` is about to change that name, the record moves there.
From then on the name gets no lifetime, and the lookup first waits for earlier replies that could start one.

Rejected: going by the spelling alone. A directory of that name on the path, or in a later call, would be given a spare id, and lose its path for `getcwd`.

**Cost.** Two reads of `/proc` for such a lookup.

**Left.** A caller whose stack the daemon cannot see is refused as before, with no effect. So is one whose two tries lie on either side of a reload.

So is a rename of `a/d` over `b/d` when `a` and `b` trade places between its tries: 1 to 3 in a hundred, while other nodes kept replacing both names. Found by a tester of this fix.
The second try's source is then the first try's target, so it is taken for that, and the real target gets no spare id. No fix has been tried. The lookups could be told apart by their order,
but the kernel may look one name up several times. Both names could be given spare ids, but the source survives the rename, and would lose its path.

**Tests.** `retries::fights_over_names_give_no_stale_handle_while_their_path_is_exchanged` in the `coherence` suite, and a unit test in `cache/retries.rs`.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.

**Directories that trade places** are now told apart by order. A rename looks up its source first, so the first name of that spelling is the source, even in the target's old place. It costs one more look at the stack.
`a_second_try_takes_its_names_along_to_other_directories` in `dentry/retries.rs` has that case.

**Across a reload** the spellings are now handed over, from level 8, and the successor counts those threads as sent back. Its only test is `a_second_try_is_known_in_another_directory_after_a_reload`, beside the last.

## Both paths lead to one directory

**How it showed.** `renames::a_second_try_goes_ahead_though_its_two_directories_have_traded_places`, in the `calls` suite, gave `ESTALE` once in CI, with no fault.
It passed 16 runs more. The same work on three clusters that shared four cores gave it in 2 renames of 707, and a trace showed the same steps in both.

**Cause.** The exchange came between the second try's two walks, so `a/d` and `b/d` were one name. The kernel looked it up twice, and another node replaced the directory in between.
Both lookups were taken for the source, so the second directory got no spare id, and the rename was refused again. We had suspected four later changes to second tries, but the gap was in the rule of order above.

**Fix.** A name takes two lookups at most: one to confirm it, and one to find it anew. So a rename's third lookup of its source is for its target. The kernel finds a second directory no sooner than that.

Also, by reading: a claim ended after three looks that did not find its thread in a rename, and a look that had only timed out counted. It no longer does. That has no test.

**Tests.** `a_second_try_whose_paths_lead_to_one_directory_kills_nothing` in `dentry/retries.rs`. The test above passed 42 runs of 42, six at a time on four cores. The three clusters gave no `ESTALE` in 1,126 renames.
