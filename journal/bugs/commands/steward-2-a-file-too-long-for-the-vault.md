# steward-2: a file that was too long for the vault failed every backup

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** Any user ran `truncate -s 20T junk`, and the vault was on ext4. Each night then ended early, so that no other sparse file and no deletion reached the vault.

**Cause.** All sparse files went through one `tar -x`, whose failure ended the script.

**Fix.** The script asks the vault for its greatest length, by a binary search with `truncate`. A longer file is treated like [a path that is too long](keeper-2-very-long-paths.md): it goes into the archive beside the mirror,
the night is finished, and then the script exits with 1. An archive that is no longer needed is renamed, so that a restore does not bring its files back.

**Options.** Ignoring `tar`'s failure would have hidden a full vault too. `getconf FILESIZEBITS` answers by the kind of file system, and not with the limit.

**Test.** `a_file_that_is_too_long_for_the_vault_is_archived_and_restored_and_holds_up_no_other`, which fails without the fix.
