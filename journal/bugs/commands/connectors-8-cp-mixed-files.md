# connectors-8, programs-1, programs-4: `baton cp` mixed files, and `baton rm` ignored a slash

**Found by** outside testers of the connectors and of users' commands (models).

**Seen.** Two sources were copied onto two names of one file, and left a mixture. `baton cp -r pk/. .` with a `pk/pk` cut a source short while it was being read. Both exited with 0. And `baton rm -r FILE/` removed the file.

**Cause.** Each thread took its destination for its own. Only a file's own source was compared with it.

**Fix.** `cp` refuses to enter or overwrite any source, also through a hard link. A file with several names is overwritten once, and a second source for it must be equal.
`rm` refuses a slash after a name that leads to no directory.

**Options.** A lock alone gives what `cp -r` does: one of the two, whole, and success. But the other name then has the wrong bytes. Replacing the file by a rename would change its owner and links.

**admin-2.** A tester of this fix (a model) mixed two files again with `baton cp -r base/. patch/tex out`, where `base` has a `tex` too. A source that ends in `.` is now copied by itself, in its turn,
so the later one wins (`of_two_sources_that_are_merged_the_later_wins`).

**Cost.** The sources are walked once more if a file with several names is overwritten.

**Tests.** `a_copy_overwrites_none_of_its_sources`, `two_files_are_copied_onto_hard_links_only_if_they_are_equal` and `a_parallel_removal_takes_only_what_it_was_given_and_may_remove`.
