# connectors-5, A10: a catch-up `import` kept another file's bytes

**Found by** an outside tester of the connectors (a model).

**Seen.** On the source, a directory took the name of another whose files had the same names, sizes and mtimes. The next `import` reported success and kept all the old copies.

**Cause.** It trusted a file whose ctime was older than its copy's. Renaming a directory moves no ctime below it. That rule also compared two machines' clocks, so it could miss a change under an old mtime.

**Fix.** A copy of over 64 KiB keeps a hash of its original's inode number and ctime in the nanoseconds of its atime, which a mount never moves. It is read unless that matches, which it does by chance once in a billion.

**Options.** Reading all below a directory with a new ctime would read the whole tree for one new name at the top. Comparing a directory's ctime with its mtime misses a rename that a create follows.
An extended attribute was built first, but a mount must then fetch each file's attributes to rule out an access control list.
A list on the importing machine would not serve a catch-up from another.

**Cost.** Such a file keeps its atime only to the second. Copies from earlier releases are read once more, and so is a source each time that its inode numbers change.

**What is left.** A copy that has lost data, or was changed in place under its old mtime, is found only by `--verify` or `--check`. The runbook no longer restores with `import`.

**Tests.** `a_catch_up_sees_look_alike_files_in_a_renamed_directory`.
