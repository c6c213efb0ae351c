# second-5: a user's import could not catch up in a read-only directory

**Found by** an outside tester of the latest fixes (a model). 0.3.0 has it too.

**How it showed.** The first run gave the copy of a directory its mode, 555. Each later run got `EACCES` for every new or changed file there.

**Cause.** The import opened a copy to its owner only if its permissions differed from the original's. Root does not need that.

**Fix.** It also does so when the user's own copy shuts that user out. The mode is set again once the directory is done.

**Test.** `a_users_import_catches_up_in_a_read_only_directory`, which fails without the fix.
