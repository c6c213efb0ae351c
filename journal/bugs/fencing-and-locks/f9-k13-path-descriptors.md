# F9 and K13: an `O_PATH` descriptor did not keep an unlinked file

**How it showed.** A few seconds after the unlink, `fstat` or reopening the descriptor gave `ESTALE`. An open pipe did the same after ten minutes.

**Cause.** The kernel sends no `OPEN` for these, and the [census](../../decisions/failover/freeing-unlinked-files.md) and the keep-alives counted only open handles.

**Fix.** An inode lives while the kernel has it. But the kernel also keeps what nobody uses, so a mount first asks it to let go of the unlinked files in
question (`cache/pruning.rs`), and counts those that stay. Keep-alives name every file that the kernel has, unless a token shows that it has a name. The leader
answers with the orphans among them, and the kernel is asked to let go of those.

**Cost.** Every two minutes a leader looks up each inode that some kernel caches with no token. A census takes up to half a second longer while such a
descriptor is held. The answer to `KeepAlive` changed.

**Left.** Kernels before 6.18 cannot be asked to let go. Counting their inodes would keep the space of deleted files for ever, so there the bug remains.

**Test.** `coherence/ids.rs`, the third. It is listed as an expected failure for those kernels, though it has not been run on one. The keep-alives' part takes ten minutes to show, and has no test.
