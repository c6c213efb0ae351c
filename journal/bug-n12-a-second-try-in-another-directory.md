# N12: a rename's second try gave `ESTALE` when its path led to another directory

**How it showed.** With no fault, four nodes kept renaming directories over `a/d` while a fifth exchanged `a` and `b`. A quarter of those renames gave `ESTALE`.
Found by a tester of the fix for [N6](bug-n6-a-renames-second-try-gave-estale.md).

**Cause.** A second try's names were known by their parents' ids (`cache/retries.rs`). The second walk reached another parent, or the same under a fresh id. So its lookups were not recognised,
it was given no spare id to kill, and the shard refused it again.

**Fix.** When that thread looks up a name of the same spelling in another directory, and its stack shows that a rename or an `rmdir` is about to change that name, the record moves there.
From then on the name gets no lifetime, and the lookup first waits for earlier replies that could start one.

Rejected: going by the spelling alone. A directory of that name on the path, or in a later call, would be given a spare id, and lose its path for `getcwd`.

**Cost.** Two reads of `/proc` for such a lookup.

**Left.** A caller whose stack the daemon cannot see is refused as before, with no effect. So is one whose two tries lie on either side of a reload.

**Tests.** `retries::nor_while_a_directory_on_the_path_is_exchanged` in the `coherence` suite, and a unit test in `cache/retries.rs`.
The first in `calls/renames.rs` shows what is left, and is expected to fail.
