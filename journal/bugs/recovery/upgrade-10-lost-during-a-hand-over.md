# upgrade-10: files were called lost while a survivor was handing them over

**Found by** an outside tester of the operator's tools (a model).

**Seen.** A node had been off until its copies were replaced, and then three disks were destroyed. It was started, and began to hand over the last copies. `fsck` called the files lost meanwhile, and the runbook's steps replaced or deleted them.

**Cause.** `fsck` asked only the holders of a chunk's trio.

**Fix.** Before a chunk counts as lost, every other running store lists what it has of that trio. If one has the chunk, or does not answer, the file is out of reach, `--lost` exits with 2, and the recipe waits.
They are asked before the holders, since a store drops such a copy once the holders have it.

**Options.** The council's `may_have_last_copies` is one bit for a node, and as old as its last report.

**What is left.** A silent node that is no holder is not waited for, since a write-off promises that the files are then listed. `status` names such nodes, and the recipe keeps the damaged files until the operator deletes them.

**Cost.** One request to each store for each trio that has lost a chunk.

**Test.** `a_file_is_not_lost_while_a_former_holder_has_yet_to_hand_it_over`.
