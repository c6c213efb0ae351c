# leads-2: a stopped pass repeated an accident after the tree had been mended

**Found by** a tester (a model), on 0.4.0.

**Seen.** A show was deleted by mistake, and the pass that had begun since was stopped in time. The show was restored, and the mirror's first act was to delete it from the vault.

**Cause.** A pass that was cut short was finished with its own snapshot, however old.

**Fix.** Every pass takes a new snapshot. The shards list what has changed between the two, and the receiver keeps the staged files that are not on that list and whose slots are as it left them. Directories are listed again.

That ends three more of the testers' finds. A staged file that somebody has deleted is sent again (vault-6). One function drops the snapshots of unfinished passes before each attempt, so they do not pile up (vault-11).
It spares the mirror's oldest, so the lag does not start again (vault-8).

| Option | Why not |
|---|---|
| Finish the old pass, and keep what it removes | `tree` would lack the show for days, and `--restore-all` would bring none of it back |
| Start again from nothing | A first pass over a link that drops daily would never end |

**Cost.** A new request. A receiver of 0.4.0 refuses it, and the pass then starts from nothing. A file that changes between two attempts is sent again, so a link that never stays up for one interval's changes finishes no pass.

**What is left.** A pass that has been committed at the vault is finished, as before.

**Tests.** `a_pass_that_was_cut_short_does_not_repeat_an_accident_that_has_been_mended`, `a_pass_takes_over_from_one_that_was_cut_short_only_the_files_that_are_still_so`.
