# archivist-4: a pass after a killed `--restore-all` deleted all that was not yet restored

**Found by** an outside tester of the mirror (a model).

**How it showed.** The timer's next pass left 5 of 40 files in the vault.

**Cause.** Only the restore looked for its marker.

**Fix.** A pass is refused while `PATH` has the marker, and root owns that. It looks while it holds the mirror's lock. A pass that is resumed looks in a new snapshot, since its own may be from between the accident and the restore.

**Options.** A restore could drop the unfinished pass, but then a trial restore to a spare disk would cost a first pass days of work.

**Test.** `no_pass_runs_while_a_restore_is_unfinished`.
