# steward-7: the mirror kept what an archived file had replaced

**Found by** an outside tester of the operator's tools (a model), in [the fix of steward-2](steward-2-a-file-too-long-for-the-vault.md), before any release had it.

**How it showed.** A directory was replaced by a file that was too long for the vault. The restore brought the directory back, and then failed to unpack the file.

**Cause.** The name was taken off the list of changes, so nothing removed it from the mirror.

**Fix.** The script removes it once the archive is whole. Unpacking the archive still moves the mtime of such a file's directory.

**Test.** `a_file_that_is_too_long_for_the_vault_is_archived_and_restored_and_holds_up_no_other`, which fails without the fix.
