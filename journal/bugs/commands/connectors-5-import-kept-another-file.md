# connectors-5, A10: a catch-up `import` kept another file's bytes

**Found by** an outside tester of the connectors (a model).

**Seen.** On the source, a directory took the name of another whose files had the same names, sizes and mtimes. The next `import` reported success and kept all the old copies.

**Cause.** It trusted a file whose ctime was older than its copy's. Renaming a directory moves no ctime below it. That rule also compared two machines' clocks, so it could miss a change under an old mtime.

**Fix.** A copy of over 64 KiB keeps a hash of its original's inode number and ctime in `system.baton.origin`. It is read unless that matches.
Mounts never list that extended attribute, and only the file's owner may set it. They refuse it below format level 8, since a mount of the release before would list it.

| Option | Why not |
|---|---|
| The hash in the nanoseconds of the copy's atime | It was the first fix, and cost readers nothing. But `import` promises to keep times, and `scripts/test-upgrade` saw that it no longer did. |
| Read all below a directory with a new ctime | One new name at the top would have the whole tree read |
| Compare a directory's ctime with its mtime | It misses a rename that a create follows |
| A list on the importing machine | It would not serve a catch-up from another |
| Read every file | The manual promises not to |

**Cost.** A large copy takes one more commit, and about 30 bytes of its room for attributes. A node that opens it or lists it with `ls -l` makes one more request, to rule out an access control list, and caches the answer. Neither was timed.
Copies from earlier releases are read once more, and so is a source each time that its inode numbers change. Until an upgrade is finished, every copy is read.

**What is left.** A copy that has lost data, or was changed in place under its old mtime, is found only by `--verify` or `--check`. The runbook no longer restores with `import`.

**Tests.** `a_catch_up_sees_look_alike_files_in_a_renamed_directory`, and `a_large_copy_shows_nothing_of_the_note_that_spares_it_a_second_reading`, which fails with the first fix.
