# vault-12: a move deleted the only good copy if the vault refused a link

**Found by** a tester (a model), on 0.4.0.

**Seen.** The vault had a quota on `tree`, so links from there gave `EXDEV`. A file lost its data in the cluster and was moved, and the pass deleted the mirror's copy.

**Cause.** A move was a link into a slot, an unlink and a rename. A failed link was only noted, and the unlink went ahead. Reading the code showed three more forms: a failed rename left the file in its slot, which was then cleared;
another file could be renamed over the last name; and a file that was both moved and changed lost its old version before the new one had a name.

**Fix.** No step unlinks a file any more. It is renamed into the staging area, and deleted only when every step of the pass has succeeded. A fault is written to the index before the next wave of steps.
From then on nothing is overwritten, and at the end every file that has no name left goes to `kept`. The stored steps are the same, so those that 0.4.0 left unfinished are taken in this way too.

| Option | Why not |
|---|---|
| Unlink only if the slot has the same inode | It mends one of the four forms |
| Stop the steps at a failed link | A refusal that lasts would stop every later pass, and every restore |

**Cost.** One more rename for each deleted file, and its room comes back at the end of the pass and not at its start. One fault keeps all that its pass deletes.

**Two faults in that fix,** found by a new tester (a model):

- A file with two names was still lost if their renames were refused. Each name is placed through a spare link, which stayed behind and passed for a name in the copy. It is now removed, and named so that an attempt after a kill finds it.
  The test is `a_file_with_two_names_is_kept_if_the_vault_refuses_their_move`, in the `runbook` suite.
- A pass that only deleted could no longer free a full disk, since a name in the staging area takes room. With no room and no fault so far, the file is unlinked as in 0.4.0: one that lives on has a link in its slot by then.
  The test is `a_pass_that_only_deletes_frees_a_vault_that_another_program_has_filled`.

**Test.** `a_file_outlives_any_step_that_the_vault_refuses_wherever_it_is_killed`.
