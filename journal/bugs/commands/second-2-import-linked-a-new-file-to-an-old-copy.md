# second-2: an import linked a new file's names to an old file's copy

**Found by** an outside tester of the latest fixes (a model). 0.3.0 has it too.

**How it showed.** The source was in use. A file with two names was deleted after it had been copied, and a new one with two names got its inode number. The import gave those names the old file's bytes, owner and mode, and reported no failure.

**Cause.** Later names were matched to the first by device and inode number alone, and never compared.

**Fix.** If the ctime is not what it was at the first name, the file is compared with that copy. If they differ, the name is left out and the import fails. The next run copies it.

**Options.** Keying the copies by ctime too would part the names of a file that merely gains a link during the run, and say nothing.

**Test.** `a_later_name_is_not_linked_to_the_copy_of_other_bytes`, which fails without the fix.

## A look-alike in the destination

The tester also overwrote a finished copy, with `cp -p`, by other bytes of the same size, mode and mtime (second-3). The next import kept it. That is as the command's help says: a large file that shows no change is read only with `--verify`.
