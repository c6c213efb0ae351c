# host-2, host-10: the nightly backup skipped names, and split hard links

**Found by** an outside tester of the programs around BatonFS (a model).

**Seen.** After the first night, nothing below a top-level `#12 final` or `;notes` reached the vault. A moved directory's link to a file elsewhere became a second file there.
A new name at the top had every file at the top sent again. Each night exited with 0.

**Cause.** Three rules of `rsync --files-from`. An entry that starts with `#` or `;` is a comment, even with `-0`. `-H` links only the names of one transfer. And `.` stands for the root's entries too.

**Fix.** `diff --prune`, which exists for rsync, puts `./` before such paths, and lists a file under all its names or none. So scripts that were copied from the runbook are mended too.
The runbook leaves `.` out of the list, and copies the root's attributes by themselves.

**Options.** `./` before every path, or without `--prune`, would change what other programs parse. Had `diff` left `.` out, copied scripts would miss a `chmod` of the root.

**Cost.** If a moved file has a link outside what was moved, `diff --prune` reads every directory, as it does for a changed one.

**Test.** `the_nightly_backup_mirrors_awkward_names_moves_and_links`, which takes the steps from the runbook.
