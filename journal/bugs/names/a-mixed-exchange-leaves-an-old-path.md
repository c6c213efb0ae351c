# An open file that is exchanged with a directory keeps its old path (open)

**Found by** a tester (a model).

**Seen.** One node exchanged a file with a directory or a symbolic link, by `RENAME_EXCHANGE`. On another, which had the file open, `/proc/PID/fd` still gave the old name after 2.5 s, in four runs of four. An exchange with another file was followed.

**Cause.** `pushes_for_rename` pushes nothing unless both sides are regular files (`fuse/src/ops/rename/open_paths.rs`).

**Fix to try.** Push the file's side of such an exchange too.

**Test.** None yet.
