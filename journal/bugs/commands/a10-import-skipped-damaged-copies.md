# A10: `import` reported success, and left a damaged copy as it was

Found by a tester of the operator's tools.

**How it showed.** All three copies of a file had rotted, and `fsck --lost` listed it. An `import` from the backup said "Imported 1 files, with 0 failures", and the file still gave `EIO`.

**Cause.** A regular file whose size, time and access matched was taken for finished, and not read.

**Fix.** Its contents are compared too. A copy that differs or cannot be read is replaced.

**Cost.** A run that resumes or catches up now reads every file on both sides, as `--check` does. Before, it only looked at attributes.

**Test.** `programs`: `import_replaces_a_copy_that_differs_only_in_its_contents`.

**Since then.** That cost was too high for a studio's catch-up runs, so a file over 64 KiB is now read only with `--verify`: see [A17](a17-import-from-nfs4-and-lustre.md).
