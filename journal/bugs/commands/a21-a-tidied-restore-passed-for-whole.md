# A21: a restore that had been half emptied passed for whole

**How it showed.** The manual says to delete `.baton-restore-*` after a restore has been cut short. We ran that `rm -r` a quarter of a second into a restore of 3,000 files.
The restore printed 3,001 names and succeeded, and its directory had 1,464. An admin who then deleted the snapshot would have lost the rest. No release had it.

**The cause.** The hidden directory is an ordinary one, and nothing looked at a name again once it was grafted.

| Option | Verdict |
|---|---|
| Make it root's alone until the end | Not built. It is root who tidies. |
| Look every name up again | Not built. It is a third request for each file. |
| **Compare each directory's mtime** | Chosen. Every graft already leaves it at the snapshot's, so any other is somebody else's doing. |

A graft now gives `ESTALE` if it finds another mtime. That would miss a directory that was already full, so before the rename one graft into each is repeated, which logs nothing.
What is removed after that last look is as if it had been removed just after the restore. Writes to the files' bytes are not looked for.

**Evidence.** The same commands failed with no destination five times in five. The simulator has `a_restore_fails_if_somebody_removes_a_file_from_its_hidden_directory`.
