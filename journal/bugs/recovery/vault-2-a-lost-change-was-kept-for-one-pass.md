# vault-2: after a recovery, the mirror overwrote the last copy of a lost change

**Found by** a tester (a model), on 0.4.0.

**Seen.** The cluster lost a saved change that the mirror had. The first pass after the recovery could not copy that file, since the vault was full. The second replaced it with the tree's older version, and kept nothing.

**Cause.** The reason to keep was a difference between the histories of two passes, and the incomplete pass had become the base.

**Fix.** The index already lists what the base could not copy. If the base had to keep, those files are in doubt, and so are the entries of the directories that lack names. A later pass keeps whichever of them it replaces or removes,
patches none in place, and hands the doubt on until nothing is left to retry. The index's format is unchanged, so this also covers a mirror that 0.4.0 left after the first such pass.

**Options.** Keeping everything until a pass is whole is simpler. But one ruined file would then have every pass keep every old version, and fill the vault.

**Cost.** While the doubt lasts, files that fail for other reasons, and their neighbours, have one more version kept.

**Test.** `what_the_tree_may_have_lost_is_kept_however_many_passes_it_takes_to_replace_it`.
