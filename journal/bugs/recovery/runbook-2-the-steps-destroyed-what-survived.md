# runbook-2, runbook-9, upgrade-5: the runbook's steps destroyed what had survived

**Found by** outside testers of the runbook and of the operator's tools (models).

**Seen.**

- runbook-2: `baton import --verify` from a backup, the step for one lost file, took every healthy file back to the night before.
- upgrade-5: `fsck` listed one name of a damaged file. The steps restored that, and then deleted the others.
- runbook-9: the steps restored nothing below `lost+found`, but deleted the damaged files there.

**Cause.** The steps overwrote and deleted by lists that were not whole, and their test had no links, moves or later changes. An outside tester of shards (a model) found one more gap, shards-1:
of the files that share a chunk after `baton restore`, `fsck` listed one.

**Fix.** `fsck` lists every name of every file that has a ruined chunk. One recipe serves both cases. It copies only the listed paths, moves each damaged file aside,
and leaves the directories' modes alone. Deleting is a later step of its own. The nightly backup refuses to run from a recovery until that step, since it would mirror the loss into the vault.

**Options.** Copying all that the tree lacks needs no list, but brings back what was deleted or moved on purpose.
Having `import` refuse a newer destination would change what a catch-up does, and the recipe no longer uses it.

**Cost.** 100 lookups for each nightly backup. `fsck` holds an entry for each further file that shares a chunk.

**Tests.** `crates/baton/tests/runbook/losses.rs` takes the steps from the runbook, and compares the tree with a model.
