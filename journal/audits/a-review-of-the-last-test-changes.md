# A review of the last changes to tests

A reviewer (a model) who had written none of them read each change to a test or checker in the last 25 commits before "Let the checker excuse just the errors that fsync is owed".
The rule is that a wrong test is replaced by one as strict.

| Change | Verdict |
|---|---|
| The checker's excuse for an error after a restart | The error was owed, but the excuse was both too wide and too narrow. [It was replaced](../bugs/caches/user-1-an-exit-used-up-the-error.md#the-checker-did-not-know-of-the-debt). |
| The set-up of `when_a_trio_dies_for_good` | As strict. [Its guessed cause was reproduced](a-dead-trio-that-cost-no-file.md). |
| "Make four tests as strict as they were" | Each is stricter: a held sentry cannot cover for the supervisor, and the other three gain a case or an assertion. |
| brim-2's and N12's tests became expected failures | Their assertions are unchanged, and both bugs were reopened. So CI no longer notices if the mended part of N12's case breaks again; brim-2's has a new test. |
| New tests of quotas, long paths, holes, the backup and failed syncs | Each asserts its outcome, and none replaces another. The one of recounts drops its result, but its limit of 3 s panics. |
| The count of eBPF programs in a reload | Stricter: all three must be new. |

Three later changes were read too. `scripts/test-upgrade` compares imported atimes exactly again. The test of a file that is too long for the vault now also wants its old copy gone,
though that copy is now a directory and no longer a small file. The test of a second lapse is new, and an expected failure, so its set-up replaced nothing that guarded.
