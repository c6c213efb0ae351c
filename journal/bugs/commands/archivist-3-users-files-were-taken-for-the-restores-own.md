# archivist-3: `--restore-lost` passed over ruined files below `/damaged.car`

**Found by** an outside tester of the mirror (a model).

**How it showed.** It restored nothing, printed no path and exited with 0.

**Cause.** It knew its own directories and drafts by the start of their names.

**Fix.** Its directory has eight hex digits, belongs to root and is closed to others. The digits alone would not do, since a date has eight. A draft has the name that is derived from another entry of its directory.

**Test.** `users_files_are_not_taken_for_the_restores_own`.
