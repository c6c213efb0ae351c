# admin-1, admin-3, admin-6 to admin-8: flaws in the backup and the new restore steps

**Found by** an outside tester of the operator's tools (a model), who attacked [the first fix](../recovery/runbook-2-the-steps-destroyed-what-survived.md).

| Seen | Cause | Fix |
|---|---|---|
| admin-1: a recovery undid files that had been backed up. Two nights later they were gone from the vault too | An undone change leaves no record. The diff failed, and the full run then mirrored the loss | A full run moves what it replaces or removes to a directory beside the copy |
| admin-3: the vault lost the last copies of ruined files whose directory had been renamed | rsync deleted the old name before it failed to read the new | Deleting is a second pass, after every copy has succeeded |
| admin-3 again: the same, when two directories swapped names | The first pass replaced the old name's file | Every changed file is read before the vault is touched |
| admin-6: the restore stopped at a quota, or at a name of over 236 bytes | The damaged file stayed in its directory, under a longer name | It moves to `damaged.*` in the root |
| admin-7: the second run of the restore gave a surviving directory its old mode, and revived renamed files | It went through the lost parent again, after the survivor had been moved back | The record lists the paths that are done |
| admin-8: a lost directory that had been renamed since the backup was skipped in silence, and then erased from the vault | The restore ignored paths that the backup lacks | It lists them, and fails. The first backup after the tidying is a full one |

**Options.** Refusing to back up while any data is lost would let one ruined chunk in an old snapshot stop all backups. Keeping what every night replaces would grow without a bound.

**Cost.** Each changed file is read twice, and a third pass over the list reads no data. The vault needs room for what a full run replaces.

**What is left.** The files of admin-1 are not restored by the script, which cannot tell them from those deleted on purpose. The runbook says how to list both.

**Tests.** `the_backup_keeps_a_ruined_file_whose_path_another_has_taken`, `a_lost_directory_that_was_renamed_since_the_backup_is_reported_and_stays_in_the_vault`, `the_backup_keeps_a_moved_file_that_it_cannot_read_and_all_that_goes_after_a_failure`, `ruined_files_with_the_longest_names_are_restored_within_a_tight_quota` and `lost_directories_are_restored_and_what_survived_below_them_is_kept`.
